# One source for the API's types

The responses existed four times: as calls of a JSON writer in the node, in `openapi.json`, and in the Rust and TypeScript clients.
The copies had drifted, and a client from a standard generator did not import.

`crates/models` now has Serde types with utoipa schemas. The node serializes them, the Rust client re-exports them, the routes'
attributes give `openapi.json`, and openapi-typescript gives the TypeScript types. Deriving the TypeScript models found one wrong
type at once: the explorer's client claimed that `/v1/epochs` has the protocol's constants.

- **The JSON writer is gone** (its last commit is 36e53bb). It existed because the ABI decoder writes JSON text, which Serde cannot embed without
  `RawValue` and a second validation. That was not timed by itself; see `api-request-cost.md` for its share of the profile.
- **Types of `meterchain-types` have mirror schemas** in `models::schema`, so that the crate that decides block validity does not depend on utoipa.
  This is the one place that can still drift, and Schemathesis checks real responses against it.
- **ABIs and proof paths are free-form objects** in the schema. Their form depends on the protocol version, and their own documents specify it.
- **What openapi-python-client needed:** a title or a name for each variant of an enum with data, without which it generated the same class twice, and
  `application/octet-stream` beside `application/wasm`. `scripts/fuzz-api` now generates that client with `--fail-on-warning` and uses it.
- openapi-typescript requires TypeScript 5 and the workspace has 6, so the script runs it through `npx` at a fixed version.
