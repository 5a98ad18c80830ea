// The driver for ioredis and node-redis. tests/clients/driver.py describes the protocol.

import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";
import { executeOnce, sendWithIoRedis } from "../../../examples/once/javascript.mjs";

/**
 * @typedef {object} Adapter
 * @property {(command: string[]) => Promise<unknown>} sendCommand
 * @property {(request: string[], signal: AbortSignal) => Promise<unknown>} sendOnce
 * @property {(commands: string[][], isAtomic: boolean) => Promise<unknown[]>} sendBatch
 * @property {(pattern: string) => AsyncIterable<string[]>} scanKeys
 */

/** @type {(client: Cluster | Redis) => Adapter} */
function adaptIoRedis(client) {
  client.on("error", console.error);
  return {
    sendCommand: ([name, ...rest]) => client.call(name.toLowerCase(), ...rest),
    sendOnce: (request, signal) => sendWithIoRedis(client, request, signal),
    async *scanKeys(match) {
      // A cluster client lists no nodes until it is ready.
      if (client.status !== "ready") await client.ping();
      for (const node of client instanceof Cluster ? client.nodes("master") : [client]) {
        yield* node.scanStream({ match });
      }
    },
    async sendBatch(commands, isAtomic) {
      const batch = isAtomic ? client.multi() : client.pipeline();
      for (const [name, ...rest] of commands) batch.call(name.toLowerCase(), ...rest);
      return ((await batch.exec()) ?? []).map(([error, reply]) => {
        if (error) throw error;
        return reply;
      });
    },
  };
}

/** @type {(port: number, useReplicas: boolean) => Promise<Adapter>} */
async function connectNodeRedisCluster(port, useReplicas) {
  const cluster = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }], useReplicas });
  cluster.on("error", console.error);
  await cluster.connect();
  return {
    sendCommand: (command) =>
      cluster.sendCommand(command[1], useReplicas && command[0] === "GET", command),
    sendOnce: (request, abortSignal) =>
      cluster.sendCommand(request[1], false, request, { abortSignal }),
    sendBatch(commands, isAtomic) {
      const batch = cluster.multi();
      for (const command of commands) batch.addCommand(command[1], false, command);
      return isAtomic ? batch.exec() : batch.execAsPipeline();
    },
    async *scanKeys(pattern) {
      for (const node of [...cluster.masters]) {
        yield* (await cluster.nodeClient(node)).scanIterator({ MATCH: pattern });
      }
    },
  };
}

/** @type {Record<string, (port: number) => Promise<Adapter>>} */
const CONNECT_FUNCTIONS = {
  ioredis: async (port) => adaptIoRedis(new Cluster([{ host: "127.0.0.1", port }])),
  "ioredis/replicas": async (port) =>
    adaptIoRedis(new Cluster([{ host: "127.0.0.1", port }], { scaleReads: "slave" })),
  "ioredis/standalone": async (port) => adaptIoRedis(new Redis(port, "127.0.0.1")),
  async "node-redis/standalone"(port) {
    const client = createClient({ url: `redis://127.0.0.1:${port}` });
    client.on("error", console.error);
    await client.connect();
    return {
      sendCommand: (command) => client.sendCommand(command),
      sendOnce: (request, abortSignal) => client.sendCommand(request, { abortSignal }),
      // Concurrent calls form a pipeline.
      sendBatch: (commands) => Promise.all(commands.map((command) => client.sendCommand(command))),
      scanKeys: (pattern) => client.scanIterator({ MATCH: pattern }),
    };
  },
  "node-redis": (port) => connectNodeRedisCluster(port, false),
  "node-redis/replicas": (port) => connectNodeRedisCluster(port, true),
};

const [library, port] = process.argv.slice(2);
const { sendCommand, sendOnce, sendBatch, scanKeys } = await CONNECT_FUNCTIONS[library](
  Number(port),
);
/** @type {Record<string, (commands: string[][]) => Promise<unknown>>} */
const modes = {
  command: ([command]) => sendCommand(command),
  background: async ([command]) => {
    sendCommand(command).catch(console.error);
    return null;
  },
  fetch: (commands) => Promise.all(commands.map((command) => sendCommand(command))),
  settle: async (commands) => {
    const results = await Promise.allSettled(commands.map((command) => sendCommand(command)));
    return results.map(({ status }) => status === "fulfilled");
  },
  scan: async ([[pattern]]) => {
    const keys = [];
    for await (const page of scanKeys(pattern)) keys.push(...page);
    return keys;
  },
  pipeline: (commands) => sendBatch(commands, false),
  multi: (commands) => sendBatch(commands, true),
  once: ([command]) => executeOnce(sendOnce, command),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [mode, commands] = JSON.parse(line);
  const response = await modes[mode](commands).then(
    (reply) => ({ reply }),
    (error) => ({ error: String(error) }),
  );
  console.log(JSON.stringify(response));
}
process.exit(0);
