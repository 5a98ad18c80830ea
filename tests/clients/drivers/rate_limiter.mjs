// Usage: node rate_limiter.mjs URL LIMIT. For each input line, consumes one point of that key with
// rate-limiter-flexible, and prints whether it was admitted.

import { createInterface } from "node:readline";

import { Redis } from "ioredis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";

const [url, limit] = process.argv.slice(2);
const storeClient = new Redis(url);
const limiter = new RateLimiterRedis({ storeClient, points: Number(limit), duration: 3600 });

for await (const key of createInterface({ input: process.stdin })) {
  try {
    await limiter.consume(key);
    console.log("admitted");
  } catch (error) {
    if (!(error instanceof RateLimiterRes)) throw error;
    console.log("refused");
  }
}
await storeClient.quit();
