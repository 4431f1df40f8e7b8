/** Follows the upgrades of contracts, so that no bytes are encoded or decoded with a replaced ABI. */

import { equalBytes } from "@noble/curves/utils.js";

import { encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import { type Abi, createStructType, getDeclaration } from "./abi/schema.js";
import { AbiError } from "./errors.js";
import type { Action, ContractInfo, Json } from "./models.js";
import type { Transport } from "./transport.js";

export interface Deployment {
  abi: Abi;
  /** The final block at which it was read. */
  height: number;
  slot: number;
  /** The last slot before a scheduled upgrade, or `Infinity`. */
  lastSlot: number;
  isPaused: boolean;
}

export class DeploymentCache {
  readonly #transport: Transport;
  readonly #deployments = new Map<string, Deployment & { activationSlot: number | undefined }>();

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** Returns the deployment of `contract` in the final slot. The ABI is fetched once for each version. */
  async loadDeployment(
    contract: string,
    options: { allowStale?: boolean; isOrdered?: boolean } = {},
  ): Promise<Deployment> {
    const path = getContractPath(contract);
    const info = await this.#transport.requestAnyNode<Json<ContractInfo>>({ path }, options);
    const state = readDeploymentState(info);
    const { slot, activationSlot } = state;
    const cached = this.#deployments.get(contract);
    const abi =
      cached && cached.activationSlot === activationSlot
        ? cached.abi
        : await this.#transport.requestAnyNode<Abi>({ path: `${path}/abi`, query: { slot } }, options);
    // A concurrent call may have loaded the same version, whose ABI object is then kept.
    const latest = this.#deployments.get(contract);
    const isSameVersion = latest !== undefined && latest.activationSlot === activationSlot;
    const deployment = { abi: isSameVersion ? latest.abi : abi, ...state };
    this.#deployments.set(contract, deployment);
    return deployment;
  }

  /** Returns the latest result of {@link loadDeployment}, which an upgrade may have replaced since. */
  getLatestDeployment(contract: string): Deployment | undefined {
    return this.#deployments.get(contract);
  }

  /** Returns whether `info` is of a running contract, with the loaded deployment and no other upgrade. */
  isUnchanged(contract: string, info: Json<ContractInfo>): boolean {
    const [latest, { activationSlot, lastSlot, isPaused }] = [
      this.#deployments.get(contract),
      readDeploymentState(info),
    ];
    return !isPaused && latest?.lastSlot === lastSlot && latest.activationSlot === activationSlot;
  }

  removeDeployments(): void {
    this.#deployments.clear();
  }

  removeDeployment(contract: string): void {
    this.#deployments.delete(contract);
  }
}

function readDeploymentState({ height, slot, versions, is_paused }: Json<ContractInfo>) {
  const activationSlots = versions
    .map((version) => version.activation_slot)
    .sort((left, right) => left - right);
  const activationSlot = activationSlots.findLast((activation) => activation <= slot);
  const lastSlot = (activationSlots.find((activation) => activation > slot) ?? Infinity) - 1;
  return { height, slot, lastSlot, activationSlot, isPaused: is_paused };
}

/** Throws unless a contract with `abi` reads the encoded arguments of `action` as its `args`. */
export function checkEncoding(abi: Abi, { contract, action, args, encodedArgs }: Action): void {
  let cause: unknown;
  try {
    const type = createStructType(action, getDeclaration(abi, "actions", action).args);
    if (equalBytes(encodeValue(type, args, "args"), encodedArgs)) return;
  } catch (error) {
    cause = error;
  }
  throw new AbiError(`an upgrade of ${contract} has changed the action ${action}; load the contract again`, {
    cause,
  });
}

export function getContractPath(name: string): string {
  return `v1/contracts/${parseValue("name", name, "contract")}`;
}
