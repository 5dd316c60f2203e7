//! The receipts of deposits in the customers' mailboxes.

use std::{path::Path, time::Duration};

use septet_console::{ErrorCode, model::*};
use septet_crypto::{AccountId, Address, Amount, Note};
use septet_devnet::{ServiceCluster, get_service_base_port};
use septet_mailbox::{Cursor, Message, OwnerKey};
use septet_mailbox_client::MailboxClient;
use septet_oblivious::{Discovery, ObliviousClient, RelayOptions};

use crate::{
    common::{retry_until_ok, wait_until},
    consoles::*,
};

async fn make_deposit(consoles: &Consoles, account_id: AccountId, reference: &str) -> u64 {
    let request = DepositRequest { reference: reference.into(), account_id, amount: Amount(5) };
    consoles.get_maker(1).make_deposit(&request).await.unwrap().sequence.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn delivers_each_receipt_once_to_both_hosts_after_an_outage_and_a_crash() {
    let mut consoles = Consoles::start_with_options(|options| {
        options.service_base_port = Some(get_service_base_port(options.layouts[0].config.validator.listen.port(), 1));
    })
    .await;
    let (key, account_id) = (OwnerKey::new(&[1; 32]), consoles.register_customer(1).await);
    let address = Address { account_id, encryption_key: *key.get_encryption_key() };
    // No relay or host runs yet, and the console learns the address only after the first deposit.
    let mut sequences = vec![make_deposit(&consoles, account_id, "A").await];
    let foreign_address = Address { account_id: AccountId(9.into()), ..address };
    for (address, expected) in [(foreign_address, Some(ErrorCode::InvalidInput)), (address, None)] {
        let options = RegistrationOptions { wallet_address: Some(address), ..Default::default() };
        let result = consoles.get_maker(1).register_with_options(&create_registration(1), options).await;
        assert_eq!(get_error_code(result), expected);
    }
    sequences.push(make_deposit(&consoles, account_id, "B").await);
    consoles.restart_console(1).await;

    let mut services = ServiceCluster::start(&consoles.devnet.list_services().unwrap(), Path::new(EXECUTABLE)).unwrap();
    services.wait_until_ready(TIMEOUT).await.unwrap();
    sequences.push(make_deposit(&consoles, account_id, "C").await);
    let records = septet_console::open_records(&consoles.devnet.banks[0]).unwrap();
    let is_queue_empty = async || !records.prepare("SELECT 1 FROM pending_receipts").unwrap().exists(()).unwrap();
    wait_until("all receipts are delivered", is_queue_empty).await;

    let discovery = Discovery::from_network(&consoles.devnet.network).unwrap().unwrap();
    let committees = discovery.get_committees().clone();
    let client = MailboxClient::new(ObliviousClient::new(discovery, RelayOptions::new(None).unwrap()));
    let commitment = Note::for_deposit(account_id, Amount(5)).commit();
    for session in client.open_sessions(&key).unwrap() {
        let inbox = retry_until_ok(async || session.read_messages(Cursor::default(), Duration::ZERO).await).await;
        let read_receipt = |message: &Message| {
            let Message::Receipt(receipt) = message else { panic!("{message:?}") };
            assert_eq!(receipt.verify(&committees).unwrap().commitment, commitment);
            (receipt.committed.certificate.entry.sequence.0, receipt.location.as_ref().unwrap().position)
        };
        let mut receipts = Vec::from_iter(inbox.messages.iter().map(read_receipt));
        receipts.sort();
        // The registration's note has position 0.
        assert_eq!(receipts, Vec::from_iter(sequences.iter().copied().zip(1..)));
    }
}
