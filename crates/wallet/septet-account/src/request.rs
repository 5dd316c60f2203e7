//! Payment requests and their URIs.

use crate::{Keys, Memo, RequestNonce, RequestTag};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Address, Amount, DecodeError, LedgerId, hash_value};
use septet_ledger::NoteTag;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr, time::Duration};

/// Longest time for which a request can be paid. It bounds the number of tags that a wallet must look up.
pub const MAX_REQUEST_LIFETIME: Duration = Duration::from_hours(90 * 24);

const URI_SCHEME: &str = "septet";

/// An address with a single-use tag, under which the payee finds the payment without scanning the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRequest {
    /// The payee.
    pub address: Address,
    /// The first bytes of the id of the payee's ledger.
    pub ledger_prefix: [u8; 4],
    /// Identifies the request in the payee's history: the secret of its [`RequestTag`], and a random nonce.
    pub tag: NoteTag,
    /// The ledger time, in Unix seconds, from which wallets refuse to pay.
    pub expiry_seconds: u64,
    /// The amount in minor units, or `None` if the payer chooses it.
    pub amount: Option<Amount>,
    /// The purpose, which both histories show.
    pub memo: Memo,
}

/// What a payment tells its payee of the request that it pays. Two stored requests without a nonce can have one tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestFingerprint([u8; 8]);

/// Returns the part of `ledger_id` that a request names.
pub fn get_ledger_prefix(ledger_id: &LedgerId) -> [u8; 4] {
    ledger_id.0.0.as_chunks().0[0]
}

/// The bytes of a request's secret that a payment returns to the payee, inside the output's ciphertext.
pub type SecretHint = [u8; 8];

/// The indexes of the hint in a request's name. The output's tag has bytes 3 and 4, and its content has the nonce.
const HINT_INDEXES: [usize; 8] = [0, 1, 2, 5, 6, 7, 8, 9];
/// The rest of the secret, for which a payment has no room. It derives from the bytes before it.
const DERIVED_BYTES: std::ops::Range<usize> = 10..12;

impl Keys {
    /// Creates a request from fresh, secret `entropy`. It needs no state, so no copy of the wallet issues it again.
    pub fn create_request(
        &self,
        ledger_id: &LedgerId,
        amount: Option<Amount>,
        memo: Memo,
        expiry_seconds: u64,
        entropy: [u8; 32],
    ) -> PaymentRequest {
        let secret = self.derive_key("request-name", &(entropy, ledger_id, amount, &memo, expiry_seconds));
        // Versions up to 0.3.0 refuse a URI with a nonce, and 80 random bits need none.
        let RequestTag(mut tag) = RequestTag::from_secret(&secret);
        let suffix = self.derive_secret_suffix(&tag);
        tag.0[DERIVED_BYTES].copy_from_slice(&suffix);
        let ledger_prefix = get_ledger_prefix(ledger_id);
        PaymentRequest { address: self.address, ledger_prefix, tag, expiry_seconds, amount, memo }
    }

    fn derive_secret_suffix(&self, name: &NoteTag) -> [u8; 2] {
        *self.derive_key("request-suffix", &&name.0[..DERIVED_BYTES.start])
    }

    /// Returns the name of the request that an output with `output_tag` pays, from what its payer has encrypted.
    ///
    /// The first candidate is right for a request of [`Self::create_request`]. An earlier one takes up to 65,536 hashes.
    pub fn recover_request_name(&self, output_tag: &NoteTag, hint: SecretHint, nonce: RequestNonce) -> Option<NoteTag> {
        let mut name = nonce.insert_into(*output_tag);
        HINT_INDEXES.into_iter().zip(hint).for_each(|(index, byte)| name.0[index] = byte);
        let first_suffix = u16::from_le_bytes(self.derive_secret_suffix(&name));
        (0..=u16::MAX).find_map(|difference| {
            name.0[DERIVED_BYTES].copy_from_slice(&(first_suffix ^ difference).to_le_bytes());
            RequestTag::remove_nonce(name).match_output(output_tag).map(|_| name)
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    minor_units: Option<Amount>,
    memo: Option<Memo>,
    expires: u64,
    tag: NoteTag,
    nonce: Option<RequestNonce>,
    #[serde(with = "hex")]
    ledger: [u8; 4],
    #[serde(with = "hex")]
    checksum: [u8; 4],
}

impl PaymentRequest {
    /// Returns the tag from which that of output 1 derives. Two copies of a wallet up to version 0.3.0 can issue the same.
    pub fn get_lookup_tag(&self) -> RequestTag {
        RequestTag::remove_nonce(self.tag)
    }

    /// Returns the fingerprint, which omits the amount and the memo, because they are the payer's choice.
    pub fn compute_fingerprint(&self) -> RequestFingerprint {
        let hash = hash_value("septet/request-fingerprint/v1", &(self.tag, self.expiry_seconds));
        RequestFingerprint(hash.0.as_chunks().0[0])
    }

    /// Returns whether a payment with this request's tag is for it, and not for another copy's request with that tag.
    ///
    /// The ledger keeps payments of versions up to 0.2.0, which have no `fingerprint`, but the request's amount and memo.
    pub fn matches_payment(&self, amount: Amount, memo: &Memo, fingerprint: Option<RequestFingerprint>) -> bool {
        match fingerprint {
            Some(fingerprint) => fingerprint == self.compute_fingerprint(),
            None => self.amount.is_none_or(|requested| requested == amount) && self.memo == *memo,
        }
    }

    pub(crate) fn get_secret_hint(&self) -> SecretHint {
        HINT_INDEXES.map(|index| self.tag.0[index])
    }

    fn compute_checksum(&self) -> [u8; 4] {
        hash_value("septet/payment-request/v1", self).0.as_chunks().0[0]
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RequestTag(lookup_tag) = self.get_lookup_tag();
        let parameters = Parameters {
            minor_units: self.amount,
            memo: Some(self.memo.clone()).filter(|memo| !memo.as_str().is_empty()),
            expires: self.expiry_seconds,
            tag: lookup_tag,
            nonce: (lookup_tag != self.tag).then(|| RequestNonce::from_tag(&self.tag)),
            ledger: self.ledger_prefix,
            checksum: self.compute_checksum(),
        };
        write!(
            formatter,
            "{URI_SCHEME}:{}?{}",
            self.address,
            serde_urlencoded::to_string(parameters).or(Err(fmt::Error))?
        )
    }
}

impl FromStr for PaymentRequest {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        // HTML mail escapes the separator of the parameters.
        septet_crypto::parse_pasted_text(text, ":?&=%+*-._", |text| Self::parse_uri(&text.replace("&amp;", "&")))
    }
}

impl PaymentRequest {
    fn parse_uri(text: &str) -> Result<Self, DecodeError> {
        let create_error = |cause: &dyn fmt::Display| DecodeError::new(format!("invalid payment request: {cause}"));
        let (address, query) = (text.split_once(':'))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(URI_SCHEME))
            .and_then(|(_, remainder)| remainder.split_once('?'))
            .ok_or_else(|| create_error(&"expected septet:ADDRESS?PARAMETERS"))?;
        let parameters: Parameters = serde_urlencoded::from_str(query)
            .map_err(|error| create_error(&format!("{error} (in a shell, put the whole request in quotes)")))?;
        let request = Self {
            address: address.parse()?,
            ledger_prefix: parameters.ledger,
            tag: parameters.nonce.map_or(parameters.tag, |nonce| nonce.insert_into(parameters.tag)),
            expiry_seconds: parameters.expires,
            amount: parameters.minor_units,
            memo: parameters.memo.unwrap_or_default(),
        };
        if request.compute_checksum() != parameters.checksum {
            return Err(create_error(&"checksum mismatch: a parameter was changed"));
        }
        Ok(request)
    }
}

septet_crypto::impl_serde_as_text!(PaymentRequest);

/// Either form in which a payee is named.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payee {
    /// A bare address.
    Address(Address),
    /// A payment request.
    Request(PaymentRequest),
}

impl FromStr for Payee {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        if text.contains(':') { text.parse().map(Self::Request) } else { text.parse().map(Self::Address) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use septet_crypto::AccountId;

    #[test]
    fn issues_only_the_parameters_that_earlier_versions_accept() {
        let (keys, memo) = (Keys::derive(&[1; 64], septet_crypto::BankId::ALL[0]), "m".parse().unwrap());
        let uri = keys.create_request(&LedgerId(Default::default()), Some(Amount(1)), memo, 2, [3; 32]).to_string();
        let names = uri.split(['?', '&']).skip(1).map(|parameter| parameter.split_once('=').unwrap().0);
        assert_eq!(Vec::from_iter(names), ["minor_units", "memo", "expires", "tag", "ledger", "checksum"]);
    }

    proptest! {
        #[test]
        fn preserves_any_memo_and_detects_changes(memo in "(?s)(.|[&=?#%+ :]){0,16}", amount in any::<Option<u64>>().prop_map(|amount| amount.map(Amount))) {
            let request = PaymentRequest {
                address: Address { account_id: AccountId(1.into()), encryption_key: [2; 32] },
                ledger_prefix: [3; 4],
                tag: NoteTag([4; 16]),
                expiry_seconds: 5,
                amount,
                memo: memo.parse().unwrap(),
            };
            let uri = request.to_string();
            let pasted = format!("> <\u{200e}{}>.", uri.replace('&', "\u{200b}\r\n> &amp;"));
            prop_assert_eq!(pasted.parse(), Ok(Payee::Request(request.clone())));
            prop_assert_eq!(uri.parse(), Ok(Payee::Request(request)));
            for part in ["septet1", "&tag="] {
                let message = uri.replace(part, &format!("{part}…")).parse::<Payee>().unwrap_err().to_string();
                prop_assert_eq!(message.matches("U+2026").count(), 1, "{}", message);
            }
            prop_assert!(uri.replace("&tag=04", "&tag=05").parse::<Payee>().is_err());
            prop_assert!(uri.replace("&nonce=04", "&nonce=05").parse::<Payee>().is_err());
            prop_assert!(uri[..uri.len() - 1].parse::<Payee>().is_err());
        }
    }
}
