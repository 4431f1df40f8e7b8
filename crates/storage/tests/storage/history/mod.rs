//! Tests of the block log and its indexes.

mod archive;
mod fixture;
mod packs;
mod reads;
mod recovery;
mod retention;
