//! A bank's directory, configuration and secret keys.

mod archive_config;
mod bank_config;
mod committees;
mod decryption_keys;
mod directory;
pub mod files;
mod handover;
mod layout;
mod member_tables;
mod readiness;
mod secrets;
mod setup;
mod staged_keys;
mod template;
mod wallet_tls;

pub use archive_config::{ArchiveConfig, S3Config, S3Credentials};
pub use bank_config::{
    BankAddresses, BankConfig, ConsoleConfig, CustodianConfig, MAX_WORKER_COUNT, TlsConfig, ValidatorConfig,
    WorkerConfig,
};
pub use committees::Membership;
pub use decryption_keys::DecryptionKeyFile;
pub use directory::BankDirectory;
pub use handover::{hand_over_to, has_handover_handler, set_handover_handler};
pub use layout::{BankHosts, BankLayout};
pub use readiness::{list_readiness_problems, require_incoming_connections, set_readiness_check, set_ready};
pub use secrets::{SecretName, SecretStore, Seed};
pub use septet_address::{Host, PeerAddress};
pub use setup::{DescriptorFile, create_bank, join_as_successor, join_consortium};
pub use wallet_tls::{create_bank_with_tls, create_certificate_if_absent, generate_certificate};
