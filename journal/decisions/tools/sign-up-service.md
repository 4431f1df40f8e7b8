# The sign-up service

Roles let an operator delegate account creation, but a walk-in player still needed staff to run a command. Nothing here was timed, and only
the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the key lives | In the node: every follower would hold it | A separate command that refuses an account with any other right |
| How the page reaches it | Another origin: the node's content security policy would need a setting, and the service CORS | The same origin. The service forwards other paths with the proxy of `contract serve` |
| The name | Chosen by the player: a second step, squatting, and state to make a retry safe | Derived from the public key, so a retry is idempotent and the service stores nothing |
| The player's key | Only a session key: the account would be lost after an hour, or the service would own it | A full key that the page stores before it sends the request |

The role's limit alone would let one player use the whole day's accounts, so each address has an hourly limit too. It is kept in memory,
and a restart resets it. A player with many addresses is bounded only by the role.
