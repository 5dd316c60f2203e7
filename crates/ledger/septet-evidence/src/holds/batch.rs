//! A list of holds, lifts or seizures that a court has signed as one.
//!
//! The file is the document of its order, so every bank has it, and compares the order's rows with it.

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, LedgerId, decode, encode, hash_value};
use septet_escrow::{ResultPublicKey, ResultSecretKey, ResultSignature};
use septet_ledger::{CaseReference, Genesis, Order, OrderKind};
use sha2::{Digest as _, Sha256};

use super::{HoldList, HoldTerms, ListedRow, OrderRow, RowCase, RowStatus, list_order_rows};

const MAGIC: &[u8] = b"septet/court-batch/v1\n";

/// What a court signs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchContent {
    /// The only ledger on which the batch is valid.
    pub ledger_id: LedgerId,
    /// The court, and its number for the batch. It is the case of each row that names none.
    pub case: CaseReference,
    /// The provision under which the court acts.
    pub legal_basis: String,
    /// When the court expects the batch to be executed, in Unix milliseconds.
    pub deadline_ms: u64,
    /// What the rows do.
    pub terms: HoldTerms,
    /// The CSV, XLSX or JSON file.
    pub list: Vec<u8>,
}

impl BatchContent {
    fn compute_digest(&self) -> Digest {
        hash_value("septet/court-batch/v1", self)
    }
}

/// A batch whose signature is not yet verified. It has one encoding, so nobody but its court can change its hash.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedBatch {
    /// The batch.
    pub content: BatchContent,
    signature: ResultSignature,
}

impl SignedBatch {
    /// Signs `content` with a court's key.
    pub fn sign(content: BatchContent, court_key: &ResultSecretKey) -> Self {
        Self { signature: court_key.sign(&content.compute_digest()), content }
    }

    /// Returns the content of the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Returns whether `bytes` claim to be a signed batch.
    pub fn has_magic(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let bytes = bytes.strip_prefix(MAGIC).context("the file is not a batch from `septet audit sign-batch`")?;
        decode(bytes).context("the signed batch is damaged or incomplete")
    }

    /// Verifies the signature and reads the list. The caller must check that the signer's key is the court's.
    ///
    /// No officer can compare thousands of rows with the court's intent, so an ambiguous list is refused.
    pub fn verify(self, genesis: &Genesis) -> Result<VerifiedBatch> {
        let (content, ledger_id) = (&self.content, genesis.get_ledger_id());
        let court_key = self.signature.find_signer(&content.compute_digest());
        let court_key =
            court_key.context("the batch's signature is invalid, so the file has changed since it was signed")?;
        ensure!(content.ledger_id == ledger_id, "the batch is for ledger {}, expected {ledger_id}", content.ledger_id);
        let list = HoldList::read(&content.list, content.terms.get_kind(), &genesis.currency)?;
        if let Some(ambiguity) = list.ambiguities.first() {
            bail!("the batch's list must have only its header and its rows; {ambiguity}");
        }
        let document_hash = Digest(Sha256::digest(self.to_bytes()).into());
        // The ledger shows the document's hash, but not the signature.
        let salt_seed = hash_value("septet/row-salt-seed/v1", &self.signature);
        Ok(VerifiedBatch { content: self.content, court_key, list, document_hash, salt_seed })
    }
}

/// A batch with a valid signature and a readable list.
pub struct VerifiedBatch {
    /// The batch.
    pub content: BatchContent,
    /// The key that has signed it.
    pub court_key: ResultPublicKey,
    /// Its rows.
    pub list: HoldList,
    document_hash: Digest,
    salt_seed: Digest,
}

impl VerifiedBatch {
    /// Returns the case of `row`. Its hash differs from that of every other row.
    pub fn derive_case(&self, row: &ListedRow) -> RowCase {
        RowCase {
            salt: hash_value("septet/row-salt/v1", &(self.salt_seed, row.location.row_number)),
            case_number: row.case_number.as_ref().unwrap_or(&self.content.case.case_number).clone(),
        }
    }

    /// Lists every row of the batch, and the case of each row of `order`.
    ///
    /// Fails unless `order` has the batch's terms, and only rows of the batch, in the same sequence.
    pub fn match_order(&self, order: &Order) -> Result<(Vec<OrderRow>, Vec<RowCase>)> {
        ensure!(order.document_hash == self.document_hash, "the order's document is not this signed batch");
        ensure!(order.case == self.content.case, "the order's court or case number is not that of the signed batch");
        ensure!(
            HoldTerms::from_action(&order.action) == Some(self.content.terms),
            "the order's kind, urgency or court account is not that of the signed batch"
        );
        let mut order_rows = list_order_rows(order).into_iter().peekable();
        let (mut rows, mut cases) = (Vec::new(), Vec::new());
        for listed in &self.list.rows {
            let (case, &ListedRow { account, amount, hold_id, priority, expiry_ms, .. }) =
                (self.derive_case(listed), listed);
            let (row_number, case_number) = (Some(listed.location.row_number), Some(case.case_number.clone()));
            let expected = OrderRow {
                row_number,
                account: Some(account),
                case_number,
                hold_id,
                amount,
                priority,
                expiry_ms,
                ..OrderRow::default()
            };
            let Some((actual, _)) = order_rows.next_if(|(_, hash)| *hash == case.compute_hash()) else {
                let cause = Some("the proposing bank has left the row out".to_owned());
                rows.push(OrderRow { status: RowStatus::Excluded, cause, ..expected });
                continue;
            };
            // The order determines the id of a new hold, and the amount of a seizure of all that is caught.
            let amount = amount.or(actual.amount.filter(|_| order.get_kind() == OrderKind::Seize));
            let expected = OrderRow { hold_id: hold_id.or(actual.hold_id), amount, ..expected };
            let actual = OrderRow { row_number, case_number: expected.case_number.clone(), ..actual };
            ensure!(actual == expected, "the order differs from {} of the signed batch", listed.location);
            rows.push(actual);
            cases.push(case);
        }
        ensure!(order_rows.next().is_none(), "the order's row with index {} is not in the signed batch", cases.len());
        rows.extend(self.list.invalid_rows.iter().map(|row| OrderRow {
            row_number: Some(row.location.row_number),
            status: RowStatus::Excluded,
            cause: Some(row.cause.clone()),
            ..OrderRow::default()
        }));
        rows.sort_by_key(|row| row.row_number);
        Ok((rows, cases))
    }
}
