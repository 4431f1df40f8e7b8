// Measures what the failure of a follower or a gateway costs its players, each with a client of their own, over TLS:
//   npm run measure-failover -- --fault kill --players 7500 --interval-ms 15000
// It needs openssl, and the binary that METERCHAIN names.

import { execFileSync, fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { parseArgs } from "node:util";

import { Client } from "@meterchain/client";
import { WebSocket } from "ws";

const INITIAL_BALANCE = 10n ** 12n;
/** Moves that start this long before the fault, or later, count as affected. */
const AFFECTED_WINDOW_MS = 600;

/** @typedef {{ moves: [startTime: number, durationMs: number][], connectionTimes: number[], errorCount: number }} PlayerRecord */

const { values: options } = parseArgs({
  options: {
    /** One of `kill`, `pause` and `partition`, or `drain` for SIGTERM. */
    fault: { type: "string", default: "kill" },
    players: { type: "string", default: "100" },
    processes: { type: "string", default: "4" },
    "interval-ms": { type: "string", default: "2000" },
    "http-only": { type: "boolean", default: false },
    gateways: { type: "boolean", default: false },
  },
});
const NODE_NAMES = options.gateways ? ["g0", "g1", "g2"] : ["f0", "f1", "f2"];
const intervalMs = Number(options["interval-ms"]);
const CERTIFICATE_PATH = process.env.NODE_EXTRA_CA_CERTS;
/** A TLS context for each connection would make these processes the bottleneck. */
const SOCKET_OPTIONS = {
  perMessageDeflate: false,
  secureContext: createSecureContext({ ca: CERTIFICATE_PATH && readFileSync(CERTIFICATE_PATH) }),
};
const processCount = Number(options.processes);

/**
 * Transfers one coin in each interval until `endTime`, and checks that each was paid once.
 * @param {string} name
 * @param {string[]} urls
 * @param {number} endTime
 * @returns {Promise<PlayerRecord>}
 */
async function runPlayer(name, urls, endTime) {
  /** @type {PlayerRecord} */
  const record = { moves: [], connectionTimes: [], errorCount: 0 };
  class RecordedSocket extends WebSocket {
    /** @param {string} url */
    constructor(url) {
      super(url, SOCKET_OPTIONS);
      this.once("message", () => record.connectionTimes.push(Date.now()));
    }
  }
  let startTime = Date.now() + Math.random() * intervalMs;
  await sleep(startTime - Date.now());
  const client = new Client(urls, { WebSocket: options["http-only"] ? null : RecordedSocket });
  const arcade = await client.loadContract("arcade");
  const player = await client.getDevnetSigner(name);
  if (!options["http-only"]) void client.subscribeBlocks({ topic: name }).next();
  for (; startTime < endTime; startTime += intervalMs) {
    await sleep(startTime - Date.now());
    await arcade.callAction(player, "transfer", { to: "arcade", amount: 1 }).catch(() => record.errorCount++);
    record.moves.push([startTime, Date.now() - startTime]);
  }
  await sleep(startTime + 2_000 - Date.now());
  if ((await arcade.getRow("balances", [name])) !== INITIAL_BALANCE - BigInt(record.moves.length))
    record.errorCount++;
  return record;
}

/** @param {number[]} durationsMs */
function formatDistribution(durationsMs) {
  durationsMs.sort((left, right) => left - right);
  const percentiles = [0.5, 0.99, 1].map((fraction) =>
    Math.round(durationsMs[Math.ceil(durationsMs.length * fraction) - 1] ?? NaN),
  );
  return `${percentiles.join(" / ")} ms of ${durationsMs.length}`;
}

/** @param {string} directory */
async function measureFault(directory) {
  const binary = resolve(process.env.METERCHAIN ?? "target/release/meterchain");
  /** @type {(program: string, command: string) => string} */
  const runProgram = (program, command) =>
    execFileSync(program, command.split(" "), { cwd: directory, encoding: "utf8", stdio: "pipe" });
  /** @type {(command: string) => string} */
  const controlNodes = (command) => runProgram(binary, `devnet ${command} --dir .`);
  /** @type {() => { name: string, api_port: number, pid: number }[]} */
  const listNodes = () => {
    /** @type {unknown} */
    const status = JSON.parse(controlNodes("status --json"));
    return /** @type {{ nodes: ReturnType<typeof listNodes> }} */ (status).nodes.filter(({ name }) =>
      NODE_NAMES.includes(name),
    );
  };

  const roles = options.gateways ? "--followers 2 --gateways 3" : "--followers 3";
  controlNodes(`up --detach --producers 4 ${roles} --worker-threads 2 --accounts ${options.players}`);
  try {
    runProgram(
      "openssl",
      "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=devnet -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt",
    );
    for (const name of NODE_NAMES) {
      const path = join(directory, "nodes", name, "config.toml");
      const settings = `[api]\ntls_certificate_file = "${directory}/tls.crt"\ntls_key_file = "${directory}/tls.key"`;
      writeFileSync(path, readFileSync(path, "utf8").replace("[api]", settings));
    }
    for (const verb of ["kill", "start"]) controlNodes(`${verb} ${NODE_NAMES.join(" ")}`);
    await sleep(3_000);
    const nodes = listNodes();

    // Each player connects in the first interval.
    const connectedTime = Date.now() + intervalMs + 2_000;
    const scheduledTime = connectedTime + 3_000 + Math.random() * 500;
    const urls = nodes.map(({ api_port }) => `https://127.0.0.1:${api_port}`);
    const workers = Array.from({ length: processCount }, (_, index) => {
      const JOB = JSON.stringify({ index, urls, endTime: scheduledTime + 4_000 });
      const env = { ...process.env, JOB, NODE_EXTRA_CA_CERTS: join(directory, "tls.crt") };
      return once(fork(import.meta.filename, process.argv.slice(2), { env }), "message");
    });
    await sleep(scheduledTime - Date.now());
    const faultTime = Date.now();
    if (options.fault === "drain") process.kill(nodes[0]?.pid ?? NaN, "SIGTERM");
    else controlNodes(`${options.fault} ${String(NODE_NAMES[0])}`);

    const messages = /** @type {[PlayerRecord[]][]} */ (await Promise.all(workers));
    const records = messages.flatMap(([workerRecords]) => workerRecords);
    /** @type {(from: number, to: number) => string} */
    const formatMoves = (from, to) =>
      formatDistribution(
        records.flatMap(({ moves }) =>
          moves.flatMap(([time, durationMs]) => (time >= from && time < to ? durationMs : [])),
        ),
      );
    const reconnectionsMs = records.flatMap(({ connectionTimes }) =>
      connectionTimes.filter((time) => time > faultTime).map((time) => time - faultTime),
    );
    console.log(
      `${options.fault}, p50 / p99 / max: before ${formatMoves(connectedTime, faultTime - 1_500)};`,
      `after ${formatMoves(faultTime - AFFECTED_WINDOW_MS, Infinity)}; reconnections ${formatDistribution(reconnectionsMs)};`,
      `errors ${records.reduce((sum, { errorCount }) => sum + errorCount, 0)}`,
    );
  } finally {
    controlNodes("down");
  }
}

if (process.env.JOB) {
  /** @type {unknown} */
  const job = JSON.parse(process.env.JOB);
  const { index, urls, endTime } = /** @type {{ index: number, urls: string[], endTime: number }} */ (job);
  const numbers = [...Array(Number(options.players)).keys()].filter(
    (number) => number % processCount === index,
  );
  const records = await Promise.all(numbers.map((number) => runPlayer(`player${number}`, urls, endTime)));
  process.send?.(records, () => process.exit());
} else {
  const directory = mkdtempSync(join(tmpdir(), "meterchain-failover-"));
  await measureFault(directory).finally(() => rmSync(directory, { recursive: true }));
}
