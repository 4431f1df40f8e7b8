import { ApiError, type ContractInfo, isName } from "@meterchain/client";

import { client } from "../common/client.js";

export async function findContract(name: string): Promise<ContractInfo | undefined> {
  try {
    return isName(name) ? await client.getContractInfo(name) : undefined;
  } catch (error) {
    if (error instanceof ApiError && error.code === "unknown_contract") return undefined;
    throw error;
  }
}
