//! Checks states against a plain ordered map and the root formula of `docs/reference/state.md`.

mod checkpoints;
mod model;
mod multiproofs;
mod proofs;
mod roots;
mod subtrees;
