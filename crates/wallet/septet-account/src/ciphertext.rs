//! The encryption of an output, and the padded cipher that it shares with the state record.
//!
//! Each key is bound to one commitment and used once, so the nonce is zero.

use crate::{Keys, Memo, PaymentRequest, RequestFingerprint, RequestNonce, SecretHint};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use septet_crypto::{Amount, FieldElement, Note, NoteCommitment, encoding::encode_versioned, hash_value};
use septet_ledger::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, OutputNote};
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};
use zeroize::Zeroizing;

const FORMAT_VERSION: u8 = 1;
const AUTHENTICATOR_SIZE: usize = 16;
const PUBLIC_KEY_SIZE: usize = 32;

/// Fills `ciphertext` with the encryption of the versioned, zero-padded `content`.
pub fn seal_content(key: &[u8; 32], content: &impl BorshSerialize, ciphertext: &mut [u8]) {
    let encoded = Zeroizing::new(encode_versioned(FORMAT_VERSION, content));
    let mut plaintext = Zeroizing::new(vec![0; ciphertext.len() - AUTHENTICATOR_SIZE]);
    plaintext[..encoded.len()].copy_from_slice(&encoded);
    let sealed = ChaCha20Poly1305::new(key.into()).encrypt(&Nonce::default(), plaintext.as_slice());
    ciphertext.copy_from_slice(&sealed.expect("the plaintext is short"));
}

/// Reverses [`seal_content`].
pub fn open_content<T: BorshDeserialize>(key: &[u8; 32], ciphertext: &[u8]) -> Option<T> {
    let plaintext = Zeroizing::new(ChaCha20Poly1305::new(key.into()).decrypt(&Nonce::default(), ciphertext).ok()?);
    T::deserialize(&mut plaintext.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// The plaintext of an output. Payers of earlier versions leave out the last fields, which the padding then supplies.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoteContent {
    /// The note's amount.
    pub amount: Amount,
    /// The note's blinding.
    pub blinding: FieldElement,
    /// The payer's text.
    pub memo: Memo,
    /// The fingerprint of the paid request.
    pub request_fingerprint: Option<RequestFingerprint>,
    /// The nonce of that request.
    pub request_nonce: Option<RequestNonce>,
    /// A part of that request's secret, or zeros.
    pub secret_hint: SecretHint,
}

fn derive_note_key(
    shared_secret: &SharedSecret,
    public_keys: [&[u8; 32]; 2],
    commitment: &NoteCommitment,
) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(hash_value("septet/note-key/v1", &(shared_secret.as_bytes(), public_keys, commitment)).0)
}

/// Encrypts `note` to `encryption_key`. An output without a payee is encrypted to the ephemeral key itself.
pub fn encrypt_note(
    ephemeral_secret: &StaticSecret,
    encryption_key: Option<[u8; 32]>,
    note: &Note,
    memo: &Memo,
    request: Option<&PaymentRequest>,
) -> NoteCiphertext {
    let ephemeral_key = PublicKey::from(ephemeral_secret);
    let encryption_key = encryption_key.map_or(ephemeral_key, PublicKey::from);
    let shared_secret = ephemeral_secret.diffie_hellman(&encryption_key);
    let key = derive_note_key(&shared_secret, [ephemeral_key.as_bytes(), encryption_key.as_bytes()], &note.commit());
    let content = NoteContent {
        amount: note.amount,
        blinding: note.blinding,
        memo: memo.clone(),
        request_fingerprint: request.map(PaymentRequest::compute_fingerprint),
        request_nonce: request.map(|request| RequestNonce::from_tag(&request.tag)),
        secret_hint: request.map(PaymentRequest::get_secret_hint).unwrap_or_default(),
    };
    let mut ciphertext = [0; NOTE_CIPHERTEXT_SIZE];
    ciphertext[..PUBLIC_KEY_SIZE].copy_from_slice(ephemeral_key.as_bytes());
    seal_content(&key, &content, &mut ciphertext[PUBLIC_KEY_SIZE..]);
    NoteCiphertext(ciphertext)
}

impl Keys {
    /// Returns the content of `output` if it is a payment to this account, and the decrypted note is the committed one.
    pub fn decrypt_payment(&self, output: &OutputNote) -> Option<(Note, NoteContent)> {
        let (ephemeral_key, ciphertext) = output.ciphertext.0.split_first_chunk::<PUBLIC_KEY_SIZE>()?;
        let shared_secret = self.decryption_key.diffie_hellman(&PublicKey::from(*ephemeral_key));
        let key = derive_note_key(&shared_secret, [ephemeral_key, &self.address.encryption_key], &output.commitment);
        let content: NoteContent = open_content(&key, ciphertext)?;
        let owner = self.address.account_id;
        let note = Note { owner, amount: content.amount, is_registered: false, blinding: content.blinding };
        (note.commit() == output.commitment).then_some((note, content))
    }

    /// Returns the note if `output` is the account's registration or one of its deposits, whose amount is in the clear.
    pub fn read_public_note(&self, output: &OutputNote) -> Option<Note> {
        let owner = self.address.account_id;
        if output.tag.0 != septet_crypto::derive_account_tag(&owner) {
            return None;
        }
        let amount = Amount(u64::from_le_bytes(*output.ciphertext.0.first_chunk()?));
        [Note::for_deposit(owner, amount), Note::for_registration(owner)]
            .into_iter()
            .find(|note| note.commit() == output.commitment)
    }

    /// Returns the content of `output` if it is a payment or a deposit to this account.
    pub fn decrypt_note(&self, output: &OutputNote) -> Option<(Note, NoteContent)> {
        let deposit = self.read_public_note(output).filter(|note| !note.is_registered);
        deposit
            .map(|note| (note, NoteContent { amount: note.amount, ..NoteContent::default() }))
            .or_else(|| self.decrypt_payment(output))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::{BankId, LedgerId};
    use septet_ledger::{NoteTag, view::NullifierPrefix};

    fn create_output(keys: &Keys, note: &Note, memo: &Memo, request: Option<&PaymentRequest>) -> OutputNote {
        let derive_tag =
            |request: &PaymentRequest| request.get_lookup_tag().derive_payment_tag(NullifierPrefix([1; 5]));
        let ciphertext = encrypt_note(&[3; 32].into(), Some(keys.address.encryption_key), note, memo, request);
        OutputNote { commitment: note.commit(), tag: request.map_or(NoteTag([0; 16]), derive_tag), ciphertext }
    }

    #[test]
    fn decrypts_only_own_committed_notes() {
        let [keys, other_keys] = [1, 2].map(|byte| Keys::derive(&[byte; 64], BankId::ALL[0]));
        let memo: Memo = "m".repeat(Memo::MAX_BYTES).parse().unwrap();
        let note = Note { owner: keys.address.account_id, amount: Amount(5), is_registered: false, blinding: 6.into() };
        let output = create_output(&keys, &note, &memo, None);
        assert_eq!(keys.decrypt_note(&output).map(|(note, content)| (note, content.memo)), Some((note, memo.clone())));
        assert_eq!(other_keys.decrypt_note(&output), None);
        let foreign_note = Note { owner: other_keys.address.account_id, ..note };
        assert_eq!(keys.decrypt_note(&create_output(&keys, &foreign_note, &memo, None)), None);
    }

    #[test]
    fn recovers_the_name_of_a_new_or_an_earlier_request_from_the_seed() {
        let (keys, ledger_id) = (Keys::derive(&[1; 64], BankId::ALL[0]), LedgerId(Default::default()));
        let memo: Memo = "m".repeat(Memo::MAX_BYTES).parse().unwrap();
        let note = Note { owner: keys.address.account_id, amount: Amount(5), is_registered: false, blinding: 6.into() };
        let request = keys.create_request(&ledger_id, None, memo.clone(), 7, [8; 32]);
        let earlier_tag = RequestNonce([9; 4]).insert_into(keys.derive_request_tag(&ledger_id, 3).0);
        for request in [request.clone(), PaymentRequest { tag: earlier_tag, ..request }] {
            let output = create_output(&keys, &note, &memo, Some(&request));
            let (_, content) = keys.decrypt_note(&output).unwrap();
            let nonce = content.request_nonce.unwrap();
            assert_eq!(keys.recover_request_name(&output.tag, content.secret_hint, nonce), Some(request.tag));
            assert_eq!(keys.recover_request_name(&output.tag, [1; 8], nonce), None);
        }
    }
}
