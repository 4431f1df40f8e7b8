import { join } from "node:path";

import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    include: ["{sdk/typescript,web}/tests/*.test.ts"],
    alias: { "@meterchain/client": join(import.meta.dirname, "sdk/typescript/src/index.ts") },
    setupFiles: ["sdk/typescript/tests/seeded-random.ts"],
    // Most files start a devnet, and some a browser.
    maxWorkers: 2,
    testTimeout: 180_000,
    hookTimeout: 180_000,
    expect: { poll: { timeout: 60_000 } },
  },
});
