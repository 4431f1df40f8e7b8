/** A reverse proxy between a browser and a node, which a test can cut or make alter answers. */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage, request as sendRequest, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { type Duplex, pipeline } from "node:stream";
import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

import { onTestFinished } from "vitest";
import { WebSocket, WebSocketServer } from "ws";

import { REPOSITORY } from "../../sdk/typescript/tests/devnet.js";

const PAGE_FILES = new Map([
  ["/client.js", "client.js"],
  ["/explorer.js", "explorer.js"],
  ["/game.js", "game.js"],
  ["/style.css", "style.css"],
]);

const SOCKET_PATH = "/v1/socket";
const SUBMISSION_PATH = "/v1/transactions";

/** On a WebSocket, a transaction and a result count as having the path of a submission. Dropping one cuts the connection. */
export class FaultProxy {
  url = "";
  /** Requests whose path matches never reach the node. */
  droppedRequests: RegExp | undefined;
  /** Requests whose path matches reach the node, but its response is lost. */
  droppedResponses: RegExp | undefined;
  /** The given fields replace those of each JSON response whose path matches. */
  replacement: { path: RegExp; fields: object } | undefined;

  /** Requests whose path matches wait until it no longer does. */
  heldRequests: RegExp | undefined;
  /** A request without this value of `Authorization` gets 401. */
  authorization: string | undefined;

  /** These replace the headers of each response that has no `replacement`. */
  responseHeaders: Record<string, string> = {};

  refusesUpgrades = false;
  /** False in front of a server that has its own pages. */
  servesPageFiles = true;
  /** The path of each request, and of each transaction on a WebSocket after the prefix `socket `. */
  readonly paths: string[] = [];
  readonly #socketServer = new WebSocketServer({ noServer: true });

  /** Stops at the end of the test. */
  static async start(nodeUrl: string): Promise<FaultProxy> {
    const proxy = new FaultProxy();
    const server = createServer((request, response) => {
      proxy.#forwardRequest(nodeUrl, request, response).catch(() => response.destroy());
    });
    server.on("upgrade", (request, stream, head) => proxy.#forwardSocket(nodeUrl, request, stream, head));
    await once(server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    onTestFinished(() => {
      server.close().closeAllConnections();
      for (const socket of proxy.#socketServer.clients) socket.terminate();
    });
    return proxy;
  }

  #forwardSocket(nodeUrl: string, request: IncomingMessage, stream: Duplex, head: Buffer): void {
    const refuseUpgrade = () => stream.end("HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n");
    stream.on("error", () => undefined);
    if (this.refusesUpgrades || this.droppedRequests?.test(SOCKET_PATH)) {
      refuseUpgrade();
      return;
    }
    const upstream = new WebSocket(`${nodeUrl.replace("http", "ws")}${request.url ?? ""}`);
    stream.on("close", () => upstream.terminate());
    upstream.on("error", refuseUpgrade).on("open", () => {
      this.#socketServer.handleUpgrade(request, stream, head, (socket) => {
        upstream.on("close", () => socket.close());
        socket
          .on("error", () => undefined)
          .on("message", (data: Buffer, binary) => {
            if (binary) this.paths.push(`socket ${SUBMISSION_PATH}`);
            if (this.droppedRequests?.test(binary ? SUBMISSION_PATH : SOCKET_PATH)) socket.terminate();
            else upstream.send(data, { binary });
          });
        upstream.on("message", (data: Buffer) => {
          const isResult = (JSON.parse(data.toString()) as { type: string }).type === "result";
          if (this.droppedResponses?.test(isResult ? SUBMISSION_PATH : SOCKET_PATH)) socket.terminate();
          else socket.send(data, { binary: false });
        });
      });
    });
  }

  async #forwardRequest(nodeUrl: string, request: IncomingMessage, response: ServerResponse): Promise<void> {
    const { url: path = "/", method, headers } = request;
    this.paths.push(path.replace(/\?.*/, ""));
    if (this.droppedRequests?.test(path)) throw new Error("request dropped");
    while (this.heldRequests?.test(path) && !response.destroyed) await setTimeout(20);
    if (this.authorization !== undefined && headers.authorization !== this.authorization) {
      response.writeHead(401).end();
      return;
    }
    // The scripts come from web/dist, so that a change to the pages can be tested without rebuilding the node.
    const fileName = this.servesPageFiles && PAGE_FILES.get(path);
    if (fileName) {
      response.setHeader("content-type", fileName.endsWith(".js") ? "text/javascript" : "text/css");
      response.end(await readFile(join(REPOSITORY, "web/dist", fileName)));
      return;
    }
    const upstream = request.pipe(sendRequest(nodeUrl, { path, method, headers, agent: false }));
    const [answer] = (await once(upstream, "response")) as [IncomingMessage];
    response.on("close", () => answer.destroy());
    if (this.droppedResponses?.test(path)) throw new Error("response dropped");
    const { replacement } = this;
    if (replacement?.path.test(path)) {
      const body = JSON.stringify({ ...((await json(answer)) as object), ...replacement.fields });
      response
        .writeHead(answer.statusCode ?? 502, { ...answer.headers, "content-length": Buffer.byteLength(body) })
        .end(body);
    } else {
      pipeline(
        answer,
        response.writeHead(answer.statusCode ?? 502, { ...answer.headers, ...this.responseHeaders }),
        () => undefined,
      );
    }
  }
}
