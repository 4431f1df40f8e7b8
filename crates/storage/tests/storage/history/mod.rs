//! Tests of the block log and its indexes.

mod fixture;
mod reads;
mod recovery;
mod retention;
