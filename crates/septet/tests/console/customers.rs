//! Registration, search, and the accounts of one person.

use septet_console::{ErrorCode, model::*};
use septet_ledger::OrderKind;

use crate::consoles::*;

fn create_customer(number: u64, [name, date_of_birth, identity_number]: [&str; 3]) -> RegistrationRequest {
    let identity = IdentityRecord {
        name: name.into(),
        date_of_birth: date_of_birth.into(),
        identity_number: identity_number.into(),
        address: "1 Sample Street".into(),
    };
    RegistrationRequest { identity, ..create_registration(number) }
}

#[tokio::test(flavor = "multi_thread")]
async fn recognizes_customer_in_every_spelling() {
    let consoles = Consoles::start().await;
    let maker = consoles.get_maker(1);
    for fields in
        [["A", "2085-03-04", "1"], ["A", "0985-03-04", "1"], ["A", "1985-02-30", "1"], ["A", "1985-03-04", "-"]]
    {
        let refusal = get_error_code(maker.register_customer(&create_customer(1, fields)).await);
        assert_eq!(refusal, Some(ErrorCode::InvalidInput), "{fields:?}");
    }
    let mut account_ids = Vec::new();
    for (number, fields) in (1..).zip([
        ["Anna Weiß", "1985-03-04", "T22 000129"],
        ["Anna Weiss", "1985-03-04", "t22000129"],
        ["Łukasz O’Brien", "1985-04-03", "T22 000130"],
    ]) {
        account_ids.push(maker.register_customer(&create_customer(number, fields)).await.unwrap().account_id);
    }
    let account_text = account_ids[2].to_string();
    for (search, offset, expected_count, expected_indexes) in [
        ("", 1, 3, &[1, 0][..]),
        ("", 5, 3, &[]),
        ("1985-03-04", 0, 2, &[1, 0]),
        ("t22 000129", 0, 2, &[1, 0]),
        ("weiss", 1, 2, &[0]),
        ("Lukasz OBrien", 0, 1, &[2]),
        (&account_text[..12], 0, 1, &[2]),
        ("Nobody", 0, 0, &[]),
    ] {
        let page = maker.find_customers(&PageQuery { search: search.into(), offset, limit: 2 }).await.unwrap();
        let find_index =
            |account: &CustomerAccount| account_ids.iter().position(|id| *id == account.account_id).unwrap();
        let indexes: Vec<_> = page.items.iter().map(find_index).collect();
        assert_eq!((page.total_count, &indexes[..]), (expected_count, expected_indexes), "{search}");
    }
    let query = PageQuery { search: "?".into(), ..PageQuery::default() };
    assert_eq!(get_error_code(maker.find_customers(&query).await), Some(ErrorCode::InvalidInput));

    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [account_ids[0]]);
    let order_id = consoles.propose_order(&freeze, &[1, 2, 3, 4, 5]).await;
    consoles.wait_for_status(1, order_id, OrderStatus::Committed).await;
    // Greek and Cyrillic letters, and Arabic-Indic digits.
    for identity_number in ["Τ22 000129", "Т22 000129", "T٢٢ ٠٠٠١٢٩"] {
        let result = maker.register_customer(&create_customer(4, ["A. Weiss", "1985-03-04", identity_number])).await;
        assert_eq!(get_error_code(result), Some(ErrorCode::FrozenOwner), "{identity_number}");
    }
    let request = create_customer(4, ["A. Weiss", "1985-03-04", "t22-000-129"]);
    assert_eq!(get_error_code(maker.register_customer(&request).await), Some(ErrorCode::FrozenOwner));
    let options = RegistrationOptions { allow_frozen_owner: true, ..RegistrationOptions::default() };
    maker.register_with_options(&request, options).await.unwrap();
    maker.register_customer(&request).await.unwrap();
}

/// Without five reachable banks, the console cannot exclude a freeze that its ledger lacks.
#[tokio::test(flavor = "multi_thread")]
async fn stores_no_second_account_without_current_ledger() {
    let consoles = Consoles::start().await;
    let maker = consoles.get_maker(1);
    let fields = ["Anna Weiss", "1985-03-04", "T22 000129"];
    let account_id = maker.register_customer(&create_customer(1, fields)).await.unwrap().account_id;
    [5, 6, 7].into_iter().for_each(|bank| consoles.cluster.pause_bank(to_bank(bank)));
    let registration = create_customer(2, fields);
    // Nor can it exclude a higher issuance limit.
    let deposit = DepositRequest { reference: "D-1".into(), account_id, amount: septet_crypto::Amount::MAX };
    let results = tokio::join!(maker.register_customer(&registration), maker.make_deposit(&deposit));
    assert_eq!([get_error_code(results.0), get_error_code(results.1)], [Some(ErrorCode::Unavailable); 2]);
    assert_eq!(maker.find_customers(&PageQuery::default()).await.unwrap().total_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_wrong_method_and_huge_sequence_with_listed_codes() {
    let consoles = Consoles::start().await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let response = client.get(consoles.devnet.get_console_url(to_bank(1)) + "/api/v1/deposits").send().await.unwrap();
    assert_eq!(response.status(), 405);
    assert_eq!(response.json::<septet_console::ConsoleError>().await.unwrap().code, ErrorCode::InvalidInput);
    let result = consoles.get_maker(1).complete_payout("P18446744073709551615-B91E6733".parse().unwrap(), None).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::NotFound));
}
