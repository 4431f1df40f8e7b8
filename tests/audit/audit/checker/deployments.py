"""Follows every contract's deployments, and checks which code ran."""

from dataclasses import dataclass

from audit.checker.formats import Header, Receipt, Transaction, hash_bytes
from audit.checker.report import Promise, Report
from audit.record import PROBE_ACTION, Exchange, Json

MAX_LISTED_DEPLOYMENTS = 1024


@dataclass
class Deployment:
    activation_slot: int
    code: bytes

    @property
    def code_hash(self) -> str:
        return hash_bytes(self.code).hex()


class DeploymentModel:
    def __init__(self, report: Report, genesis: Json) -> None:
        self.report = report
        self.deployments = {
            contract["name"]: [Deployment(genesis["slot"], bytes.fromhex(contract["code"]))]
            for contract in genesis["contracts"]
        }

    def list_activated(self, contract: str, slot: int) -> list[Deployment]:
        deployments = self.deployments.get(contract, [])
        return [deployment for deployment in deployments if deployment.activation_slot <= slot]

    def deploy_code(self, header: Header, contract: str, code: bytes, delay_slots: int) -> None:
        """Replaces a deployment that is not active yet."""
        deployment = Deployment(header.slot + delay_slots, code)
        deployments = [*self.list_activated(contract, header.slot), deployment]
        self.deployments[contract] = deployments[-MAX_LISTED_DEPLOYMENTS:]

    def check_call(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        if transaction.action != PROBE_ACTION:
            return
        activated = self.list_activated(transaction.contract, header.slot)
        self.report.coverage["calls after a redeployment"] += len(activated) > 1
        expected = (None, activated[-1].code[-8:]) if activated else ("unknown_contract", b"")
        actual = (receipt.error_code, receipt.return_value)
        template = "{} in slot {}: the result of the active code"
        self.report.require_equal(
            Promise.RECONFIGURATION, actual, expected, template, transaction.id, header.slot
        )

    def check_read(self, header: Header, exchange: Exchange, subject: str) -> None:
        activated = self.list_activated(exchange.request, header.slot)
        expected = {
            "code_hash": activated[-1].code_hash if activated else None,
            "versions": [
                {"activation_slot": deployment.activation_slot, "code_hash": deployment.code_hash}
                for deployment in self.deployments.get(exchange.request, [])
            ],
        }
        self.report.require_fields(Promise.RECONFIGURATION, exchange.response, expected, subject)
