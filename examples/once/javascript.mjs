// Exactly-once writes with ioredis and node-redis.

import { setTimeout as sleep } from "node:timers/promises";
import { Command, ReplyError } from "ioredis";
import { ErrorReply } from "redis";
import { v7 as createUuidV7 } from "uuid";

const RETRY_TIMEOUT_MS = 30_000;
const TRANSIENT_REPLY =
  /^(INDETERMINATE|UNAVAILABLE|OOM|TRYAGAIN|MOVED|ERR max number of clients) /;
// Any other refusal, such as NOAUTH or CORRUPT, says nothing about an earlier attempt.
const FINAL_REPLY = /^(ERR|WRONGTYPE|INVALIDOBJ|CROSSSLOT|ERASED|LOSTDELETES|APPLIED) /;
// Nor do these, which depend on the node.
const NODE_REFUSAL =
  /^ERR (max number|Protocol error|internal error|unknown command|invalid forwarded|a write of|the direct port)/;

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

/** The client cannot send the request as the caller means it, so nothing was sent. */
export class UnsupportedClientError extends Error {}

/**
 * Like `client.call`, but sends nothing once `signal` is aborted. ioredis queues and resends a
 * command without a time limit and cannot withdraw it, so a PING replaces it.
 *
 * @param {import("ioredis").Cluster | import("ioredis").Redis} client
 * @param {string[]} request
 * @param {AbortSignal} signal
 */
export async function sendWithIoRedis(client, [name, ...rest], signal) {
  const { options } = client;
  // ioredis knows no key positions of ONCE, so the write would use other keys than the client.
  if (options.keyPrefix || ("redisOptions" in options && options.redisOptions?.keyPrefix)) {
    throw new UnsupportedClientError("use a client without keyPrefix, and pass whole keys");
  }
  const command = new Command(name, rest, { replyEncoding: "utf8" });
  const encodeRequest = command.toWritable.bind(command);
  command.toWritable = (socket) =>
    signal.aborted ? new Command("PING").toWritable(socket) : encodeRequest(socket);
  return client.sendCommand(command);
}

/**
 * Runs a write whose second element is its key. Throws its error reply, or `IndeterminateError`.
 * The reply `APPLIED` means that an earlier attempt ran, and that its reply is not kept.
 *
 *     ioredis:    executeOnce((request, signal) => sendWithIoRedis(cluster, request, signal), command)
 *     node-redis: executeOnce((request, abortSignal) =>
 *                   cluster.sendCommand(request[1], false, request, { abortSignal }), command)
 *
 * @param {(request: string[], signal: AbortSignal) => Promise<unknown>} sendRequest
 * @param {string[]} command
 * @param {string} requestId
 * @param {number} timeoutMs
 */
export async function executeOnce(
  sendRequest,
  command,
  requestId = createUuidV7(),
  timeoutMs = RETRY_TIMEOUT_MS,
) {
  const request = ["ONCE", command[1], requestId, ...command];
  const controller = new AbortController();
  const { signal } = controller;
  const timeout = new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)));
  // The timeout can expire while no attempt awaits it.
  timeout.catch(() => {});
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  let lastError;
  try {
    while (!signal.aborted) {
      try {
        return await Promise.race([timeout, sendRequest(request, signal)]);
      } catch (error) {
        if (error instanceof UnsupportedClientError) throw error;
        const isReply = error instanceof ErrorReply || error instanceof ReplyError;
        const { message } = /** @type {Error} */ (error);
        if (isReply && FINAL_REPLY.test(message) && !NODE_REFUSAL.test(message)) throw error;
        lastError = error;
        if (isReply && !TRANSIENT_REPLY.test(message)) break;
      }
      await sleep(50 + Math.random() * 200);
    }
  } finally {
    clearTimeout(timer);
    // A library can still hold an attempt that it has reported as timed out.
    controller.abort();
  }
  throw new IndeterminateError(requestId, lastError);
}
