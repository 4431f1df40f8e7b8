//! Tests of the block log and its indexes.

mod archive;
mod backfill;
mod branches;
mod changed_indexes;
mod damage;
mod deletion;
mod fixture;
mod packs;
mod ranges;
mod reads;
mod recovery;
mod retention;
mod tags;
mod unproven_ranges;
