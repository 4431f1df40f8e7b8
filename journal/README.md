# Journal

Each entry records one decision, measurement or bug: the problem, the options with their numbers, and what failed. An entry
describes the code at the time of writing, and says at its top if a later one supersedes it. The
[manual](../README.md#documentation) describes the present, and [performance](../docs/reference/performance.md) has the
current figures.

| Directory | Entries |
|---|---|
| `decisions/` | Design decisions on the [protocol](decisions/protocol), [execution](decisions/execution), [scheduling](decisions/scheduling), the [node](decisions/node), [consensus](decisions/consensus), the [network](decisions/network), [storage](decisions/storage), the [API](decisions/api), [SDKs and commands](decisions/tools) and [testing](decisions/testing) |
| [`measurements/`](measurements) | Runs of whole networks |
| [`reviews/`](reviews) | Independent checks of the promises, and what they found |
| [`bugs/open/`](bugs/open) | Bugs that have an expected-failure test, with the attempts that failed |
| [`bugs/limits/`](bugs/limits) | Reported bugs that are inherent in the design, with the reason |
| [`bugs/fixed/`](bugs/fixed) | Fixed bugs by area, with their cause and their test |
