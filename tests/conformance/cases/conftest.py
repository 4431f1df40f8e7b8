"""Runs each case for each client. `scripts/test-clients` builds those and starts the devnet."""

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack
from typing import Any

import aiohttp
import pytest

from .chain import Chain
from .driver import BUILD_DIRECTORY, COMMANDS, Driver
from .proxy import Proxy

# These clients have features that the TypeScript client has in another form.
NATIVE_CLIENTS = pytest.mark.parametrize("language", ["python", "csharp"])


class Case:
    """The accounts, the leaderboard, the proxies and the clients of one case."""

    def __init__(
        self, language: str, index: int, session: aiohttp.ClientSession, stack: AsyncExitStack
    ) -> None:
        self.language = language
        self.board = index
        self.player, self.other_player = f"player{2 * index}", f"player{2 * index + 1}"
        self.session = session
        self.chain = Chain(BUILD_DIRECTORY / "devnet", session)
        self._stack = stack

    async def start_proxy(self, node: str = "f0") -> Proxy:
        proxy = Proxy(self.chain.urls[node], self.session)
        await proxy.start()
        self._stack.push_async_callback(proxy.stop)
        return proxy

    async def start_client(self, *proxies: Proxy, **options: object) -> Driver:
        """By default it uses the gateway, and has timeouts that a busy machine does not reach."""
        defaults = {
            "urls": [proxy.url for proxy in proxies] or [self.chain.urls["g0"]],
            "lifetime": 60,
            "response_timeout": 20,
            "retry_timeout": 60,
            "feed_buffer_bytes": 1 << 20,
        }
        driver = await Driver.start(self.language, defaults | options)
        self._stack.push_async_callback(driver.kill)
        return driver

    def create_transfer(self, amount: int = 5) -> dict[str, Any]:
        args = {"to": self.other_player, "amount": str(amount)}
        return {"contract": "arcade", "action": "transfer", "args": args}

    def create_score(self, player: int, score: int) -> dict[str, Any]:
        args = {"board": self.board, "player": player, "score": score}
        return {"contract": "probe", "action": "set_score", "args": args}

    def create_request(self, *calls: dict[str, Any]) -> dict[str, Any]:
        """Returns the fields of the player's `send` or `sign`, by default of a transfer of 5."""
        return {"account": self.player, "calls": list(calls) or [self.create_transfer()]}

    async def get_spent_coins(self) -> int:
        return await self.chain.get_spent_coins(self.player)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    markers = metafunc.definition.iter_markers("parametrize")
    if not any(marker.args[0] == "language" for marker in markers):
        metafunc.parametrize("language", COMMANDS)


@pytest.fixture
async def case(language: str, request: pytest.FixtureRequest) -> AsyncIterator[Case]:
    async with AsyncExitStack() as stack:
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        session = await stack.enter_async_context(aiohttp.ClientSession(connector=connector))
        yield Case(language, request.session.items.index(request.node), session, stack)
