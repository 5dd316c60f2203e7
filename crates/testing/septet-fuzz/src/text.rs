//! Text formats and files that people supply.

use std::{
    fmt::{Debug, Display},
    net::Ipv4Addr,
    str::FromStr,
};

use borsh::BorshDeserialize;
use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_account::PaymentRequest;
use septet_api::{ApiError, ErrorCode, WalletQuery};
use septet_config::{BankConfig, BankHosts, BankLayout};
use septet_crypto::{AccountId, Address};
use septet_fixtures::create_genesis_content;
use septet_ledger::{
    Beneficiary, Currency, Genesis, GenesisContent, PaymentReference, ReturnClaim, WithdrawalClaim,
    view::{FindPayment, GetBucket},
};
use septet_table::{Cell, Table};

use crate::{Decoder, generator::generate_value};

pub const DECODERS: &[Decoder] = &[
    describe_type::<AccountId>("account_id"),
    describe_type::<Address>("address"),
    describe_type::<PaymentReference>("payment_reference"),
    describe_type::<PaymentRequest>("payment_request"),
    Decoder { name: "withdrawal_claim", check_input: check_text::<WithdrawalClaim>, generate_input: generate_claim },
    describe_type::<ReturnClaim>("return_claim"),
    Decoder { name: "beneficiary", check_input: check_text::<Beneficiary>, generate_input: generate_beneficiary },
    describe_path::<GetBucket>("bucket_path"),
    describe_path::<FindPayment>("nullifier_path"),
    Decoder {
        name: "amount",
        check_input: check_amount,
        generate_input: |rng| create_currency().format_amount(rng.random::<u64>()).into(),
    },
    Decoder { name: "api_error", check_input: check_api_error, generate_input: generate_api_error },
    Decoder { name: "genesis", check_input: check_genesis, generate_input: generate_genesis },
    Decoder {
        name: "bank_config",
        check_input: |input| toml::from_slice::<BankConfig>(input).is_ok(),
        generate_input: generate_bank_config,
    },
    Decoder { name: "table", check_input: |input| Table::read(input).is_ok(), generate_input: generate_table },
];

/// The text form of a parsed value parses to the same value.
pub fn check_text<T: FromStr + Display + Debug + PartialEq>(input: &[u8]) -> bool {
    let value = String::from_utf8_lossy(input).parse::<T>();
    value.inspect(|value| assert_eq!(value.to_string().parse::<T>().ok().as_ref(), Some(value))).is_ok()
}

fn generate_claim(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (reference, beneficiary, blinding) = generate_value(rng);
    WithdrawalClaim { reference, beneficiary, blinding }.to_string().into()
}

fn generate_beneficiary(rng: &mut ChaCha8Rng) -> Vec<u8> {
    if rng.random() { "DE02 1203 0000 0000 2020 51".into() } else { format!("TESTUS33/{}", rng.random::<u32>()).into() }
}

const fn describe_type<T: BorshDeserialize + FromStr + Display + Debug + PartialEq>(name: &'static str) -> Decoder {
    Decoder { name, check_input: check_text::<T>, generate_input: |rng| generate_value::<T>(rng).to_string().into() }
}

const fn describe_path<Q: WalletQuery + BorshDeserialize + Debug + PartialEq>(name: &'static str) -> Decoder {
    let check_input = |input: &[u8]| {
        let query = Q::from_path(&String::from_utf8_lossy(input));
        query.inspect(|query| assert_eq!(Q::from_path(&query.to_path()).as_ref(), Ok(query))).is_ok()
    };
    Decoder { name, check_input, generate_input: |rng| generate_value::<Q>(rng).to_path().into() }
}

fn create_currency() -> Currency {
    Currency { code: "EUR".to_owned(), decimals: 2 }
}

fn check_amount(input: &[u8]) -> bool {
    let currency = create_currency();
    let amount = currency.parse_amount(&String::from_utf8_lossy(input));
    amount.inspect(|&amount| assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount))).is_ok()
}

/// A bank cannot put a control character on a wallet's terminal.
fn check_api_error(input: &[u8]) -> bool {
    let error = septet_api::decode_response::<()>(400, input).expect_err("status 400 is an error");
    assert!(!error.to_string().contains(char::is_control));
    error.get_code().is_some()
}

fn generate_api_error(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let error = ApiError::from(ErrorCode::ALL[rng.random_range(0..ErrorCode::ALL.len())]);
    serde_json::to_vec(&error).expect("an error has a JSON form")
}

/// Saving a genesis does not change its ledger id.
fn check_genesis(input: &[u8]) -> bool {
    let Ok(genesis) = serde_json::from_slice::<Genesis>(input) else { return false };
    let saved = serde_json::to_vec(&genesis).expect("a genesis has a JSON form");
    assert_eq!(serde_json::from_slice::<Genesis>(&saved).ok(), Some(genesis));
    true
}

fn generate_genesis(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let content = GenesisContent { network_name: rng.random::<u64>().to_string(), ..create_genesis_content() };
    serde_json::to_vec(&content).expect("a genesis has a JSON form")
}

fn generate_bank_config(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let hosts = BankHosts::from_single_host(Ipv4Addr::LOCALHOST.into(), rng.random_range(1..4));
    let layout = BankLayout::new(generate_value(rng), &hosts, 7_000).expect("the ports are in range");
    toml::to_string(&layout.config).expect("the settings have a TOML form").into()
}

fn generate_table(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let write_table = if rng.random() { septet_table::write_csv } else { septet_table::write_xlsx };
    let create_row =
        |index| vec![Cell::from_text(generate_value::<PaymentReference>(rng)), Cell::Number(format!("{index}.5"))];
    write_table(&["reference", "amount"], (0..3).map(create_row)).expect("the table is small")
}
