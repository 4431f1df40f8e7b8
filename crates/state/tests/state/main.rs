//! Checks states against a plain ordered map and the root formula of `docs/state.md`.

mod checkpoints;
mod model;
mod proofs;
mod roots;
mod subtrees;
