// Exactly-once writes with ioredis and node-redis.

import { setTimeout as sleep } from "node:timers/promises";
import { ReplyError } from "ioredis";
import { ErrorReply } from "redis";
import { v7 as createUuidV7 } from "uuid";

const RETRY_TIMEOUT_MS = 30_000;
const TRANSIENT_REPLY = /^(INDETERMINATE|UNAVAILABLE|OOM|TRYAGAIN|MOVED) /;
// Any other refusal, such as NOAUTH or CORRUPT, says nothing about an earlier attempt.
const FINAL_REPLY = /^(ERR|WRONGTYPE|CROSSSLOT|APPLIED|LOSTDELETES) /;

/** The write applies fully or not at all. Repeat the call with `requestId` to resolve it. */
export class IndeterminateError extends Error {
  /**
   * @param {string} requestId
   * @param {unknown} cause
   */
  constructor(requestId, cause) {
    super("the outcome of the write is unknown; repeat it with this error's requestId", { cause });
    this.requestId = requestId;
  }
}

/**
 * Runs a write whose second element is its key. Throws its error reply, or `IndeterminateError`.
 *
 *     ioredis:    executeOnce(([name, ...rest]) => cluster.call(name, ...rest), command)
 *     node-redis: executeOnce((request) => cluster.sendCommand(request[1], false, request), command)
 *
 * @param {(request: string[]) => Promise<unknown>} sendRequest
 * @param {string[]} command
 * @param {string} requestId
 */
export async function executeOnce(sendRequest, command, requestId = createUuidV7()) {
  const request = ["ONCE", command[1], requestId, ...command];
  const deadline = performance.now() + RETRY_TIMEOUT_MS;
  for (;;) {
    try {
      return await sendRequest(request);
    } catch (error) {
      const isReply = error instanceof ErrorReply || error instanceof ReplyError;
      const { message } = /** @type {Error} */ (error);
      if (isReply && FINAL_REPLY.test(message)) throw error;
      const isTransient = !isReply || TRANSIENT_REPLY.test(message);
      if (!isTransient || performance.now() > deadline) {
        throw new IndeterminateError(requestId, error);
      }
    }
    await sleep(50 + Math.random() * 200);
  }
}
