/** Runs the `meterchain` binary, which the variable METERCHAIN names, in a temporary directory. */

import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";

export const REPOSITORY = resolve(import.meta.dirname, "../../..");
export const BINARY = resolve(REPOSITORY, process.env.METERCHAIN ?? "target/debug/meterchain");

export async function runProgram(
  directory: string,
  program: string,
  args: string[],
  input?: string,
): Promise<string> {
  const execution = promisify(execFile)(program, args, { cwd: directory, maxBuffer: Infinity });
  execution.child.stdin?.end(input);
  try {
    return (await execution).stdout;
  } catch (cause) {
    throw new Error(`${String(cause)}${(cause as { stdout: string }).stdout}`, { cause });
  }
}

export function createTemporaryDirectory(): Promise<string> {
  return mkdtemp(join(tmpdir(), "meterchain-test-"));
}

export class Devnet {
  readonly urls: string[] = [];

  private constructor(readonly directory: string) {}

  /** `options` are those of `meterchain devnet up`. */
  static async start(options = "--producers 1 --accounts 20"): Promise<Devnet> {
    const devnet = new Devnet(await createTemporaryDirectory());
    await devnet.controlNodes(`up --detach ${options}`);
    const manifest = await readFile(join(devnet.directory, "devnet/devnet.json"), "utf8");
    devnet.urls.push(
      ...(JSON.parse(manifest) as { nodes: { api_url: string }[] }).nodes.map((node) => node.api_url),
    );
    return devnet;
  }

  /** Returns the URL of a node, by default the last. */
  getUrl(index = -1): string {
    const url = this.urls.at(index);
    if (!url) throw new RangeError(`no node has index ${index}`);
    return url;
  }

  controlNodes(command: string): Promise<string> {
    return runProgram(this.directory, BINARY, `devnet ${command} --dir devnet`.split(" "));
  }

  runCommand(command: string, input?: string): Promise<string> {
    return runProgram(this.directory, BINARY, `${command} --devnet devnet`.split(" "), input);
  }

  async stop(): Promise<void> {
    await this.controlNodes("down");
    await rm(this.directory, { recursive: true });
  }
}

export async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}
