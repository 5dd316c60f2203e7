//! The wallets of the releases, which migrate from the first circuit in their first sync.

use super::open_work::unpack_third_release;
use super::*;
use septet_account::encrypt_note;
use septet_bench::simulator::SIMULATOR;
use septet_crypto::{
    AccountId, Address, Amount, EscrowKeystream, EscrowPlaintext, EscrowRandomness, Note, NoteCommitment, Nullifier,
};
use septet_ledger::{Height, NetworkFile, NoteTag, OutputNote, Payment, PaymentBody};
use septet_proof::CIRCUIT_VERSION;
use septet_wallet::{Memo, PaymentRequest};
use septet_wallet_network::Banks;

/// The wallets that every release's archive has, besides the frozen one.
const WALLET_NAMES: [&str; 2] = ["payer", "payee"];

fn list_amounts(entries: &Value) -> Vec<&str> {
    entries.as_array().unwrap().iter().map(|entry| get_text(entry, "amount")).collect()
}

impl ReleaseData {
    /// Returns the available and the pending amount, without a sync.
    pub(super) fn read_balance(&self, wallet: &str) -> [String; 2] {
        let balance = self.run(&format!("wallet balance --wallet {wallet}"));
        ["available", "pending"].map(|key| get_text(&balance, key).to_owned())
    }

    fn read_history(&self, wallet: &str) -> Value {
        self.run(&format!("wallet history --wallet {wallet}"))
    }

    /// Reads the wallets while no bank runs, before and after their conversion, and returns their histories.
    pub(super) fn check_unmigrated_wallets(&self) -> [Value; 2] {
        let read_wallets = || WALLET_NAMES.map(|name| (self.read_balance(name)[0].clone(), self.read_history(name)));
        let read_file = || fs::read(self.directory.path().join("payee/wallet.bin")).unwrap();
        let (released_file, wallets) = (read_file(), read_wallets());
        assert_eq!(wallets.each_ref().map(|(balance, _)| balance), ["65.00", "110.00"]);
        assert_eq!(list_amounts(&wallets[0].1), ["0.00", "100.00", "-10.00", "-5.00", "-20.00"]);
        let claim = &self.read_json("withdrawal.json")["withdrawal_claim"];
        assert_eq!(&wallets[0].1[3]["withdrawal_claim"], claim);
        assert!(read_file() == released_file, "a command that only reads has changed the file");

        self.run("wallet request --amount 1 --wallet payee");
        assert!(read_file()[0] > released_file[0], "the file has not been converted");
        assert_eq!(read_wallets(), wallets);
        wallets.map(|(_, history)| history)
    }

    /// The first sync keeps the `histories`, and reports only the payment that the payee had not seen.
    pub(super) fn check_first_syncs(&self, histories: &[Value; 2]) {
        let expected = [("65.00", &[][..]), ("130.00", &["20.00"])];
        for ((name, history), (balance, new_amounts)) in WALLET_NAMES.into_iter().zip(histories).zip(expected) {
            let report = self.run(&format!("wallet sync --wallet {name}"));
            assert_eq!(report["balance"]["available"], balance);
            assert_eq!(list_amounts(&report["new_entries"]), new_amounts);
            assert_eq!(list_amounts(&report["lost_entries"]), [""; 0]);
            let entries = [history, &report["new_entries"]].map(|entries| entries.as_array().unwrap().clone());
            assert_eq!(self.read_history(name), Value::from(entries.concat()));
        }
    }

    /// The payee has spent the note of the release's receipt, so importing it again must credit nothing.
    fn check_receipts(&self) {
        let reference = get_text(&self.read_json("payment.json"), "reference").to_owned();
        self.run(&format!("wallet receipt {reference} --output new.receipt --wallet payer"));
        for (file, wallet) in [(&*format!("receipts/{reference}.receipt"), "payee"), ("new.receipt", "restored-payee")]
        {
            self.run(&format!("wallet receive {file} --wallet {wallet}"));
            assert_eq!(self.read_balance(wallet), ["5.00", "0.00"]);
        }
    }

    pub(super) fn check_wallets(&self) {
        let [payer, payee] = ["payer.json", "payee.json"].map(|name| self.read_json(name));
        let pay_rent = format!("wallet pay {} --amount 10 --id rent --wallet payer", get_text(&payee, "address"));
        assert_eq!(self.run(&pay_rent)["was_already_paid"], true);
        let released_request = get_text(&self.read_json("request.json"), "request").to_owned();
        assert_eq!(self.run(&format!("wallet pay {released_request} --wallet payer"))["was_already_paid"], true);
        let new_request = self.run("wallet request --amount 20 --wallet payee");
        let rows = format!("payee,amount\n{},20\n", get_text(&new_request, "request"));
        fs::write(self.directory.path().join("salary.csv"), rows).unwrap();
        let pay_salary = "wallet pay --batch salary.csv --id salary --wallet";
        let assert_is_suspected = |name| {
            if self.commit == FIRST_RELEASE {
                self.assert_fails(&format!("{pay_salary} {name}"), "--confirm-new");
            }
        };
        assert_is_suspected("payer");
        let request = self.run("wallet request --amount 125 --wallet payer");
        self.run(&format!("wallet pay {} --wallet payee", get_text(&request, "request")));
        assert_eq!([self.sync_balance("payer"), self.sync_balance("payee")], ["190.00", "5.00"]);
        self.assert_fails(&format!("wallet pay {} --amount 1 --wallet frozen", get_text(&payer, "address")), "frozen");
        let released_tag = released_request.parse::<PaymentRequest>().unwrap().tag;
        assert!(self.run("wallet history --wallet payee").to_string().contains(&released_tag.to_string()));
        // Without a scan, only the release's tags lead to its payments.
        let restore = "wallet restore --seed-file seed.txt --network devnet/network.json --max-scan-count 0";
        for (name, account, expected) in [("payer", payer, "190.00"), ("payee", payee, "5.00")] {
            fs::write(self.directory.path().join("seed.txt"), get_text(&account, "seed_phrase")).unwrap();
            assert_eq!(self.run(&format!("{restore} --wallet restored-{name}"))["balance"]["available"], expected);
            let read_history = |prefix| self.run(&format!("wallet history --wallet {prefix}{name}"));
            assert_eq!(read_history("restored-"), read_history(""));
        }
        self.check_receipts();
        let pay_rent_again = pay_rent.replace("--wallet payer", "--wallet restored-payer");
        assert_eq!(self.run(&pay_rent_again)["was_already_paid"], true);
        assert_is_suspected("restored-payer");
        let option = if self.commit == FIRST_RELEASE { " --confirm-new" } else { "" };
        assert_eq!(self.run(&format!("{pay_salary} payer{option}"))["paid_count"], 1);
    }

    /// Retires the first circuit. A migrated wallet and a seed that is restored only now can both pay.
    pub(super) fn check_retirement(&self) {
        assert!(self.run("devnet retire-first-circuit --directory devnet")["sequence"].is_number());
        assert_eq!(self.list_circuits(), [Circuit::ACCOUNT.hash, Circuit::SWEEP.hash]);
        let [payer, payee] = ["payer.json", "payee.json"].map(|name| self.read_json(name));
        fs::write(self.directory.path().join("seed.txt"), get_text(&payer, "seed_phrase")).unwrap();
        self.run("wallet restore --seed-file seed.txt --network devnet/network.json --wallet late-payer");
        for wallet in ["payer", "late-payer"] {
            self.run(&format!("wallet pay {} --amount 1 --wallet {wallet}", get_text(&payee, "address")));
        }
        assert_eq!(["payer", "late-payer", "payee"].map(|name| self.sync_balance(name)), ["168.00", "168.00", "27.00"]);
    }

    /// Pays `minor_units` as an earlier version does: with the first circuit, and without a message to a mailbox.
    async fn pay_with_first_circuit(&self, address: Address, request: Option<&PaymentRequest>, minor_units: u64) {
        let network: NetworkFile = serde_json::from_value(self.read_json("devnet/network.json")).unwrap();
        let ledger_id = network.genesis.get_ledger_id();
        let banks = Banks::new(network.into(), Default::default()).unwrap();
        let status = banks.fetch_status(Height::ZERO, false).await.unwrap();
        let (checkpoint, escrow_key) = (status.certified_checkpoint.checkpoint, status.parameters.escrow_key.unwrap());
        let randomness = EscrowRandomness::from_uniform_bytes(&rand::random());
        let keystream = EscrowKeystream::derive(&randomness.derive_shared_point(&escrow_key).to_affine());
        let (recipient, amount) = (address.account_id, Amount(minor_units));
        let note = Note { owner: recipient, amount, is_registered: false, blinding: keystream.get_output_blinding() };
        let nullifiers = [(); 2].map(|()| Nullifier(rand::random::<u64>().into()));
        let derive_tag =
            |request: &PaymentRequest| request.get_lookup_tag().derive_payment_tag((&nullifiers[0]).into());
        let secret = rand::random::<[u8; 32]>().into();
        let output = OutputNote {
            commitment: note.commit(),
            tag: request.map_or(NoteTag(rand::random()), derive_tag),
            ciphertext: encrypt_note(&secret, Some(address.encryption_key), &note, &Memo::default(), None),
        };
        let change = OutputNote { commitment: NoteCommitment(1.into()), tag: NoteTag(rand::random()), ..output };
        let plaintext = EscrowPlaintext { sender: AccountId(2.into()), recipient, amount };
        let body = PaymentBody {
            ledger_id,
            circuit_version: CIRCUIT_VERSION,
            anchor_time_ms: checkpoint.anchor.time_ms,
            anchor: checkpoint.anchor.root,
            freeze_root: checkpoint.freeze_root,
            nullifiers,
            outputs: [change, output],
            escrow: keystream.encrypt(randomness.derive_ephemeral_key(), &plaintext),
            withdrawal: None,
        };
        let inputs = body.to_public_inputs(body.compute_hash(), escrow_key);
        let partial_proofs = SIMULATOR.start_proofs(1, &mut rand::rng());
        let proof = SIMULATOR.finish_proofs(CIRCUIT_VERSION, &[(&partial_proofs[0], inputs)])[0];
        banks.submit_payment(&Payment { body, proof }).await.unwrap().unwrap();
    }

    async fn pay_request_with_first_circuit(&self, uri: &str) -> PaymentRequest {
        let request: PaymentRequest = uri.parse().unwrap();
        self.pay_with_first_circuit(request.address, Some(&request), request.amount.unwrap().0).await;
        request
    }
}

/// `tests/release-data/create-forked-wallets` describes these wallets.
fn check_forked_wallets(data: &ReleaseData) {
    for (name, file_balance, balance, lost_amount) in
        [("forked-employee", "111.75", "110.75", "1.00"), ("forked-company", "44999.00", "45000.00", "-1.00")]
    {
        assert_eq!(data.read_balance(name), [file_balance, "0.00"]);
        let report = data.run(&format!("wallet sync --wallet {name}"));
        assert_eq!(report["balance"]["available"], balance);
        assert_eq!(list_amounts(&report["lost_entries"]), [lost_amount]);
        assert_eq!(list_amounts(&report["new_entries"]), [""; 0]);
    }
    // The stored proof has an anchor of a lost block, so the account circuit makes the payment.
    assert_eq!(data.read_balance("forked-employer"), ["83.25", "2.00"]);
    assert_eq!(list_amounts(&data.run("wallet sync --wallet forked-employer")["new_entries"]), ["-2.00"]);
    let address = get_text(&data.read_json("employee.json"), "address").to_owned();
    let repetition = data.run(&format!("wallet pay {address} --amount 2 --id late --wallet employer"));
    assert_eq!(repetition["was_already_paid"], true);
    assert_eq!(["employer", "employee"].map(|name| data.sync_balance(name)), ["83.25", "112.75"]);
}

/// The payee is migrated, and each sync would miss these payments if it only read its mailboxes.
async fn check_earlier_payers(data: &ReleaseData) {
    let new_request = data.run("wallet request --amount 5 --wallet employee");
    data.pay_request_with_first_circuit(get_text(&data.read_json("open-request.json"), "request")).await;
    let request = data.pay_request_with_first_circuit(get_text(&new_request, "request")).await;
    let report = data.run("wallet sync --max-scan-count 0 --wallet employee");
    assert_eq!(list_amounts(&report["new_entries"]), ["4.00", "5.00"]);
    assert_eq!(report["new_entries"][1]["tag"], request.tag.to_string());

    let command = data.create_command("wallet request --amount 6 --wait --wallet employee");
    let mut watcher = tokio::process::Command::from(command).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(watcher.stdout.as_mut().unwrap()).lines().next_line().await.unwrap().unwrap();
    let request = data.pay_request_with_first_circuit(get_text(&serde_json::from_str(&line).unwrap(), "request")).await;
    assert!(tokio::time::timeout(TIMEOUT, watcher.wait()).await.unwrap().unwrap().success());

    data.pay_request_with_first_circuit(get_text(&data.read_json("open-sale.json"), "uri")).await;
    assert_eq!(read_shop_records(data, ["requests/open-sale?wait_seconds=120"]).await[0]["status"], "paid");

    // The first sync after the retirement is the last that looks for such payments.
    data.pay_with_first_circuit(request.address, None, 700).await;
    data.run("devnet retire-first-circuit --directory devnet");
    assert_eq!(data.sync_balance("employee"), "134.75");
    let address = get_text(&data.read_json("employer.json"), "address").to_owned();
    data.run(&format!("wallet pay {address} --amount 134.75 --wallet employee"));
    assert_eq!(["employer", "forked-employee"].map(|name| data.sync_balance(name)), ["218.00", "0.00"]);
}

#[tokio::test]
async fn migrates_wallets_after_lost_blocks_and_beside_earlier_payers() {
    let data = unpack_third_release();
    data.run("devnet up --directory devnet");
    // The ledger must grow beyond the lost outputs, or their number alone would show the loss.
    assert_eq!(data.sync_balance("payer"), "65.00");
    check_forked_wallets(&data);
    check_earlier_payers(&data).await;
}
