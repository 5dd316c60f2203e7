//! The requests and responses of each bank process, and their typed clients. `septet-link` carries them.

mod block;
pub mod committees;
mod consensus;
pub mod console;
pub mod custodian;
mod packed_batch;
pub mod person;
pub mod proving_key;
pub mod validator;
pub mod worker;
mod worker_pool;
