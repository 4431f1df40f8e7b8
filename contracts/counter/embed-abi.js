// A compiler transform that stores abi.json in the module's `meterchain.abi` section.

import { readFileSync } from "node:fs";

export default class EmbedAbi {
  afterCompile(module) {
    module.addCustomSection("meterchain.abi", readFileSync("abi.json"));
  }
}
