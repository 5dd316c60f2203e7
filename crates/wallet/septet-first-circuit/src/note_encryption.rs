//! The two ciphertexts of a payment. Each key is bound to one commitment and used once, so the nonce is zero.

use crate::keys::{Keys, Salt};
use crate::{Memo, PaymentRequest, RequestFingerprint, Transfer};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use septet_account::RequestNonce;
use septet_crypto::{Amount, FieldElement, Note, NoteCommitment, encoding::encode_versioned, hash_value};
use septet_ledger::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, OutputNote};
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};
use zeroize::Zeroizing;

const FORMAT_VERSION: u8 = 1;
const AUTHENTICATOR_SIZE: usize = 16;
const PUBLIC_KEY_SIZE: usize = 32;

/// The content of output 1. The last two values are those of the paid request. Earlier payments on the ledger lack
/// the nonce or both, which the padding decodes as `None`.
pub(crate) type NoteContent = (Note, Memo, Option<RequestFingerprint>, Option<RequestNonce>);

/// Fills `ciphertext` with the encryption of the versioned, zero-padded `content`.
fn seal_content(key: &[u8; 32], content: &impl BorshSerialize, ciphertext: &mut [u8]) {
    let encoded = Zeroizing::new(encode_versioned(FORMAT_VERSION, content));
    let mut plaintext = Zeroizing::new(vec![0; ciphertext.len() - AUTHENTICATOR_SIZE]);
    plaintext[..encoded.len()].copy_from_slice(&encoded);
    let sealed = ChaCha20Poly1305::new(key.into()).encrypt(&Nonce::default(), plaintext.as_slice());
    ciphertext.copy_from_slice(&sealed.expect("the plaintext is short"));
}

fn open_content<T: BorshDeserialize>(key: &[u8; 32], ciphertext: &[u8]) -> Option<T> {
    let plaintext = Zeroizing::new(ChaCha20Poly1305::new(key.into()).decrypt(&Nonce::default(), ciphertext).ok()?);
    T::deserialize(&mut plaintext.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// The content of output 0: all that a restored wallet needs to know of a payment that it made.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChangeRecord {
    pub salt: Salt,
    pub change_amount: Amount,
    /// The position of input 1, unless it is a dummy.
    pub second_input: Option<u64>,
    /// The number of payment requests issued so far.
    pub request_count: u32,
    pub transfer: Transfer,
}

impl ChangeRecord {
    pub fn encrypt(&self, keys: &Keys, commitment: &NoteCommitment) -> NoteCiphertext {
        let mut ciphertext = [0; NOTE_CIPHERTEXT_SIZE];
        seal_content(&keys.derive_change_key(commitment), self, &mut ciphertext);
        NoteCiphertext(ciphertext)
    }

    /// Returns the record and the change note if `output` is the wallet's own change.
    pub fn decrypt(keys: &Keys, output: &OutputNote) -> Option<(Self, Note)> {
        let record: Self = open_content(&keys.derive_change_key(&output.commitment), &output.ciphertext.0)?;
        let blinding = keys.derive_change_blinding(&record.salt);
        let note = Note { owner: keys.address.account_id, amount: record.change_amount, is_registered: true, blinding };
        (note.commit() == output.commitment).then_some((record, note))
    }
}

fn derive_note_key(
    shared_secret: &SharedSecret,
    public_keys: [&[u8; 32]; 2],
    commitment: &NoteCommitment,
) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(hash_value("septet/note-key/v1", &(shared_secret.as_bytes(), public_keys, commitment)).0)
}

/// Encrypts output 1 to `encryption_key`. An output without a payee is encrypted to a key that nobody keeps.
pub(crate) fn encrypt_note(
    encryption_key: Option<[u8; 32]>,
    note: &Note,
    memo: &Memo,
    request: Option<&PaymentRequest>,
) -> NoteCiphertext {
    let generate_secret = || StaticSecret::from(rand::random::<[u8; 32]>());
    let encryption_key = encryption_key.map_or_else(|| PublicKey::from(&generate_secret()), PublicKey::from);
    let ephemeral_secret = generate_secret();
    let ephemeral_key = PublicKey::from(&ephemeral_secret);
    let shared_secret = ephemeral_secret.diffie_hellman(&encryption_key);
    let key = derive_note_key(&shared_secret, [ephemeral_key.as_bytes(), encryption_key.as_bytes()], &note.commit());

    let mut ciphertext = [0; NOTE_CIPHERTEXT_SIZE];
    ciphertext[..PUBLIC_KEY_SIZE].copy_from_slice(ephemeral_key.as_bytes());
    let fingerprint = request.map(PaymentRequest::compute_fingerprint);
    let nonce = request.map(|request| RequestNonce::from_tag(&request.tag));
    seal_content(&key, &(note.amount, note.blinding, memo, fingerprint, nonce), &mut ciphertext[PUBLIC_KEY_SIZE..]);
    NoteCiphertext(ciphertext)
}

/// Like [`decrypt_note`], unless the payment names another request than `request`. The caller checks the tag.
pub(crate) fn decrypt_request_payment(
    keys: &Keys,
    output: &OutputNote,
    request: &PaymentRequest,
) -> Option<(Note, Memo)> {
    let (note, memo, fingerprint, _) = decrypt_note(keys, output)?;
    (fingerprint == Some(request.compute_fingerprint())).then_some((note, memo))
}

/// Returns the content of `output` if it pays the wallet, and the decrypted note is the committed one.
pub(crate) fn decrypt_note(keys: &Keys, output: &OutputNote) -> Option<NoteContent> {
    let (ephemeral_key, ciphertext) = output.ciphertext.0.split_first_chunk::<PUBLIC_KEY_SIZE>()?;
    let shared_secret = keys.decryption_key.diffie_hellman(&PublicKey::from(*ephemeral_key));
    let key = derive_note_key(&shared_secret, [ephemeral_key, &keys.address.encryption_key], &output.commitment);
    let (amount, blinding, memo, fingerprint, nonce): (Amount, FieldElement, _, _, _) = open_content(&key, ciphertext)?;
    let note = Note { owner: keys.address.account_id, amount, is_registered: false, blinding };
    (note.commit() == output.commitment).then_some((note, memo, fingerprint, nonce))
}

/// Returns the note if `output` is the wallet's registration or one of its deposits, whose amount is in the clear.
pub(crate) fn read_public_note(keys: &Keys, output: &OutputNote) -> Option<Note> {
    let (owner, amount) = (keys.address.account_id, Amount(u64::from_le_bytes(*output.ciphertext.0.first_chunk()?)));
    [Note::for_deposit(owner, amount), Note::for_registration(owner)]
        .into_iter()
        .find(|note| note.commit() == output.commitment)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Destination, Instruction, PaymentId};
    use septet_crypto::BankId;
    use septet_ledger::NoteTag;

    fn create_output(note: &Note, ciphertext: NoteCiphertext) -> OutputNote {
        OutputNote { commitment: note.commit(), tag: NoteTag([0; 16]), ciphertext }
    }

    #[test]
    fn decrypts_only_own_committed_notes() {
        let [keys, other_keys] = [1, 2].map(|byte| Keys::derive(&[byte; 64], BankId::ALL[0]));
        let memo: Memo = "m".repeat(Memo::MAX_BYTES).parse().unwrap();
        let note = Note { owner: keys.address.account_id, amount: Amount(5), is_registered: false, blinding: 6.into() };
        let encrypt =
            |note: &Note| create_output(note, encrypt_note(Some(keys.address.encryption_key), note, &memo, None));
        assert_eq!(decrypt_note(&keys, &encrypt(&note)), Some((note, memo.clone(), None, None)));
        assert_eq!(decrypt_note(&other_keys, &encrypt(&note)), None);
        assert_eq!(decrypt_note(&keys, &encrypt(&Note { owner: other_keys.address.account_id, ..note })), None);
    }

    #[test]
    fn fits_the_largest_change_record() {
        let keys = Keys::derive(&[1; 64], BankId::ALL[0]);
        let memo = "m".repeat(Memo::MAX_BYTES).parse().unwrap();
        let payment = Instruction::for_address(&keys.address, Amount(1), memo, PaymentId::generate());
        let page_list = Destination::PageList { pages: vec![u64::MAX; Destination::MAX_PAGE_COUNT] };
        for Instruction { transfer, .. } in [payment, Instruction::for_self(page_list, Amount::ZERO)] {
            let record = ChangeRecord {
                salt: [2; 16],
                change_amount: Amount(3),
                second_input: Some(4),
                request_count: 5,
                transfer,
            };
            let blinding = keys.derive_change_blinding(&record.salt);
            let note = Note { owner: keys.address.account_id, amount: Amount(3), is_registered: true, blinding };
            let ciphertext = record.encrypt(&keys, &note.commit());
            assert_eq!(ChangeRecord::decrypt(&keys, &create_output(&note, ciphertext)), Some((record, note)));
            assert_eq!(
                ChangeRecord::decrypt(&keys, &create_output(&Note { amount: Amount(4), ..note }, ciphertext)),
                None
            );
        }
    }
}
