//! The worker, validator and custodian processes.

pub mod custodian;
#[doc(hidden)]
pub mod fuzzing;
mod segment_log;
pub mod validator;
pub mod worker;
