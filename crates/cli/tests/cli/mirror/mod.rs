//! `export follow` into a real PostgreSQL server and into SQLite.

mod connections;
mod faults;
mod postgres_server;
mod tables;
pub mod test_database;
