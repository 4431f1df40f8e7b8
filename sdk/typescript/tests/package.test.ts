import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { expect, onTestFinished, test } from "vitest";

import { Devnet, REPOSITORY, runProgram } from "./devnet.js";

test("the packed package installs offline, type-checks and runs the examples of docs/guide/typescript.md", async () => {
  const devnet = await Devnet.start();
  onTestFinished(() => devnet.stop());
  const { directory } = devnet;

  const archive = await runProgram(REPOSITORY, "npm", [
    "pack",
    "--silent",
    "--workspace",
    "sdk/typescript",
    "--pack-destination",
    directory,
  ]);
  await writeFile(join(directory, "package.json"), '{"type": "module"}');
  await runProgram(directory, "npm", [
    "install",
    "--offline",
    "--no-audit",
    "--cache",
    "npm-cache",
    `./${archive.trim()}`,
  ]);

  const abiModule = await devnet.runCommand("contract query arcade --typescript");
  expect(await readFile(join(REPOSITORY, "web/src/game/abi.ts"), "utf8")).toBe(abiModule);
  await writeFile(join(directory, "abi.ts"), abiModule);
  const page = await readFile(join(REPOSITORY, "docs/guide/typescript.md"), "utf8");
  const examples = [...page.matchAll(/^```ts\n(.*?)^```/gms)].map(([, code]) => code).join("\n");
  await writeFile(join(directory, "example.ts"), examples.replace(/http:\/\/\w+:8480/g, devnet.getUrl()));

  await runProgram(
    directory,
    join(REPOSITORY, "node_modules/.bin/tsc"),
    "--strict --module nodenext --target es2022 example.ts".split(" "),
  );
  expect(await runProgram(directory, process.execPath, ["example.js"])).toContain(
    "proven balance 999999999975n",
  );
});
