// Reads a key twice with the cluster client of node-redis, through a proxy before the key's owner.
// Arguments: the port of another node, the owner's port, the key, and "concurrent" or "sequential".
// Prints "connected", waits for the end of stdin, and prints both results as a JSON array.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { createCluster } from "redis";

const HOST = "127.0.0.1";
const [rootPort, ownerPort, key, mode] = process.argv.slice(2);

/** @type {import("node:net").Socket[]} */
const clientSockets = [];
const proxy = createServer((clientSocket) => {
  const ownerSocket = connect(Number(ownerPort), HOST);
  clientSocket.on("error", () => ownerSocket.destroy());
  ownerSocket.on("error", () => clientSocket.destroy());
  clientSocket.pipe(ownerSocket).pipe(clientSocket);
  clientSockets.push(clientSocket);
});
await once(proxy.listen(0, HOST), "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());

const cluster = createCluster({
  rootNodes: [{ url: `redis://${HOST}:${rootPort}` }],
  nodeAddressMap: { [`${HOST}:${ownerPort}`]: { host: HOST, port } },
});
cluster.on("error", console.error);
await cluster.connect();
console.log("connected");
await once(process.stdin.resume(), "end");

const readKey = () => cluster.get(key).catch((error) => error.message);
const [commandSocket] = clientSockets;
const firstResult = readKey();
// After MOVED, the client requests the slot map from the former owner, on a new connection.
await once(proxy, "connection");
// The proxy forwards no further command until the reload has ended and the first call has returned.
commandSocket.pause();
if (mode === "sequential") await firstResult;
const secondResult = readKey();
await firstResult;
commandSocket.resume();
console.log(JSON.stringify(await Promise.all([firstResult, secondResult])));
process.exit(0);
