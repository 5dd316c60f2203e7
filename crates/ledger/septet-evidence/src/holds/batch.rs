//! A list of holds, lifts or seizures that a court has signed as one.
//!
//! The file is the document of its order, so every bank has it, and compares the order's rows with it.

use anyhow::{Context as _, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, LedgerId, decode, encode, hash_value};
use septet_escrow::{ResultPublicKey, ResultSecretKey, ResultSignature};
use septet_ledger::{CaseReference, Genesis, Order, OrderKind};
use sha2::{Digest as _, Sha256};

use super::{HoldList, HoldTerms, ListContext, ListVersion, ListedRow, OrderRow, RowCase, RowStatus, list_order_rows};

const VERSIONS: [ListVersion; 2] = [ListVersion::V1, ListVersion::V2];
const MAX_REPORTED_AMBIGUITIES: usize = 100;

/// Returns the first line of a batch, which is also the domain of its digest.
fn get_domain(version: ListVersion) -> &'static str {
    match version {
        ListVersion::V1 => "septet/court-batch/v1",
        ListVersion::V2 => "septet/court-batch/v2",
    }
}

/// Returns the version of the batch in `bytes`, and what follows its first line.
fn strip_magic(bytes: &[u8]) -> Option<(ListVersion, &[u8])> {
    let strip_line =
        |version| Some((version, bytes.strip_prefix(get_domain(version).as_bytes())?.strip_prefix(b"\n")?));
    VERSIONS.into_iter().find_map(strip_line)
}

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
    fn compute_digest(&self, version: ListVersion) -> Digest {
        hash_value(get_domain(version), self)
    }

    /// No officer can compare thousands of rows with the court's intent, so an ambiguous list is refused.
    fn read_list(&self, version: ListVersion, genesis: &Genesis) -> Result<HoldList> {
        let (kind, currency, case_number) = (self.terms.get_kind(), &genesis.currency, &self.case.case_number);
        let list = HoldList::read(&self.list, &ListContext { kind, currency, case_number, version })?;
        let causes = list.ambiguities.iter().take(MAX_REPORTED_AMBIGUITIES).map(|ambiguity| format!("\n{ambiguity}"));
        ensure!(
            list.ambiguities.is_empty(),
            "the batch's list must have only its header and its rows, with no remark; ambiguous rows: {}{}",
            list.ambiguities.len(),
            String::from_iter(causes)
        );
        Ok(list)
    }
}

/// A batch whose signature is not yet verified. It has one encoding, so nobody but its court can change its hash.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedBatch {
    /// The batch.
    pub content: BatchContent,
    signature: ResultSignature,
    #[borsh(skip)]
    version: ListVersion,
}

impl SignedBatch {
    /// Signs `content` with a court's key.
    pub fn sign(content: BatchContent, court_key: &ResultSecretKey) -> Self {
        Self::sign_version(content, ListVersion::default(), court_key)
    }

    pub(super) fn sign_version(content: BatchContent, version: ListVersion, court_key: &ResultSecretKey) -> Self {
        Self { signature: court_key.sign(&content.compute_digest(version)), content, version }
    }

    /// Returns the content of the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [get_domain(self.version).as_bytes(), b"\n", &encode(self)].concat()
    }

    /// Returns whether `bytes` claim to be a signed batch.
    pub fn has_magic(bytes: &[u8]) -> bool {
        strip_magic(bytes).is_some()
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (version, bytes) = strip_magic(bytes).context("the file is not a batch from `septet audit sign-batch`")?;
        Ok(Self { version, ..decode(bytes).context("the signed batch is damaged or incomplete")? })
    }

    /// Verifies the signature and reads the list. The caller must check that the signer's key is the court's.
    pub fn verify(self, genesis: &Genesis) -> Result<VerifiedBatch> {
        let (content, ledger_id) = (&self.content, genesis.get_ledger_id());
        let court_key = self.signature.find_signer(&content.compute_digest(self.version));
        let court_key =
            court_key.context("the batch's signature is invalid, so the file has changed since it was signed")?;
        ensure!(content.ledger_id == ledger_id, "the batch is for ledger {}, expected {ledger_id}", content.ledger_id);
        let list = content.read_list(self.version, genesis)?;
        let document_hash = Digest(Sha256::digest(self.to_bytes()).into());
        // The ledger shows the document's hash, but not the signature.
        let salt_seed = hash_value("septet/row-salt-seed/v1", &self.signature);
        Ok(VerifiedBatch { content: self.content, court_key, list, version: self.version, document_hash, salt_seed })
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
    version: ListVersion,
    document_hash: Digest,
    salt_seed: Digest,
}

impl VerifiedBatch {
    /// Fails if the current rules read any valid row in another way. Only a new order needs this check.
    pub fn check_current_rules(&self, genesis: &Genesis) -> Result<()> {
        if self.version == ListVersion::default() {
            return Ok(());
        }
        let current_rows = self.content.read_list(ListVersion::default(), genesis)?.rows;
        for row in &self.list.rows {
            let index = current_rows.binary_search_by(|other| other.location.cmp(&row.location));
            ensure!(
                index.is_ok_and(|index| current_rows[index] == *row),
                "the batch has format version 1, which misreads {}; the court must sign it again with this release",
                row.location
            );
        }
        Ok(())
    }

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
