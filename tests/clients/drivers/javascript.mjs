// The driver for ioredis and node-redis. tests/clients/driver.py describes the protocol.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";
import { executeOnce, sendWithIoRedis } from "../../../examples/once/javascript.mjs";

const [library, ...options] = process.argv[2].split("/");
const clientName = options.includes("declared") ? "tierkv-watch-driver" : undefined;

/**
 * @typedef {object} Adapter
 * @property {(command: string[]) => Promise<unknown>} sendCommand
 * @property {(request: string[], signal: AbortSignal) => Promise<unknown>} sendOnce
 * @property {(commands: string[][], isAtomic: boolean) => Promise<unknown[] | null>} sendBatch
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
      const results = await batch.exec();
      return (
        results &&
        results.map(([error, reply]) => {
          if (error) throw error;
          return reply;
        })
      );
    },
  };
}

/** @type {(port: number) => Promise<Adapter>} */
async function connectNodeRedisCluster(port) {
  const cluster = createCluster({
    rootNodes: [{ url: `redis://127.0.0.1:${port}` }],
    defaults: { name: clientName },
  });
  cluster.on("error", console.error);
  await cluster.connect();
  return {
    sendCommand: (command) => cluster.sendCommand(command[1], false, command),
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
  ioredis: async (port) =>
    adaptIoRedis(
      new Cluster([{ host: "127.0.0.1", port }], {
        ...(options.includes("no-retry") && { retryDelayOnFailover: 0 }),
        redisOptions: { connectionName: clientName },
      }),
    ),
  "ioredis/standalone": async (port) =>
    adaptIoRedis(new Redis(port, "127.0.0.1", { connectionName: clientName })),
  async "node-redis/standalone"(port) {
    const client = createClient({ url: `redis://127.0.0.1:${port}`, name: clientName });
    client.on("error", console.error);
    await client.connect();
    return {
      // The client tracks a watch only through its own method.
      sendCommand: (command) =>
        command[0] === "WATCH" ? client.watch(command[1]) : client.sendCommand(command),
      sendOnce: (request, abortSignal) => client.sendCommand(request, { abortSignal }),
      sendBatch(commands, isAtomic) {
        // Concurrent calls form a pipeline.
        if (!isAtomic) return Promise.all(commands.map((command) => client.sendCommand(command)));
        const batch = client.multi();
        for (const command of commands) batch.addCommand(command);
        return batch.exec();
      },
      scanKeys: (pattern) => client.scanIterator({ MATCH: pattern }),
    };
  },
  "node-redis": connectNodeRedisCluster,
};

const connect = CONNECT_FUNCTIONS[library + (options.includes("standalone") ? "/standalone" : "")];
const { sendCommand, sendOnce, sendBatch, scanKeys } = await connect(Number(process.argv[3]));
/** @type {Record<string, (commands: string[][]) => Promise<unknown>>} */
const modes = {
  command: ([command]) => sendCommand(command),
  watch: ([command]) => sendCommand(["WATCH", command[1]]).then(() => sendCommand(command)),
  background: async ([command]) => {
    sendCommand(command).catch(console.error);
    return null;
  },
  fetch: (commands) => Promise.all(commands.map((command) => sendCommand(command))),
  settle: async (commands) => {
    const results = [];
    for (const command of commands) {
      if (command[0] === "DELAY") await sleep(Number(command[1]));
      else
        results.push(
          sendCommand(command).then(
            () => true,
            () => false,
          ),
        );
    }
    return Promise.all(results);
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
    (error) => ({ error: [error, ...(error.previousErrors ?? [])].join("; ") }),
  );
  console.log(JSON.stringify(response));
}
process.exit(0);
