//! The encryption of an output, and the padded cipher that it shares with the state record.
//!
//! Each key is bound to one commitment and used once, so the nonce is zero.

use crate::{Keys, Memo, PaidRequest};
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
pub(crate) fn seal_content(key: &[u8; 32], content: &impl BorshSerialize, ciphertext: &mut [u8]) {
    let encoded = Zeroizing::new(encode_versioned(FORMAT_VERSION, content));
    let mut plaintext = Zeroizing::new(vec![0; ciphertext.len() - AUTHENTICATOR_SIZE]);
    plaintext[..encoded.len()].copy_from_slice(&encoded);
    let sealed = ChaCha20Poly1305::new(key.into()).encrypt(&Nonce::default(), plaintext.as_slice());
    ciphertext.copy_from_slice(&sealed.expect("the plaintext is short"));
}

pub(crate) fn open_content<T: BorshDeserialize>(key: &[u8; 32], ciphertext: &[u8]) -> Option<T> {
    let plaintext = Zeroizing::new(ChaCha20Poly1305::new(key.into()).decrypt(&Nonce::default(), ciphertext).ok()?);
    T::deserialize(&mut plaintext.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// The plaintext of an output.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoteContent {
    pub amount: Amount,
    pub blinding: FieldElement,
    pub memo: Memo,
    pub request_fingerprint: Option<[u8; 8]>,
    pub request_nonce: Option<[u8; 4]>,
}

fn derive_note_key(
    shared_secret: &SharedSecret,
    public_keys: [&[u8; 32]; 2],
    commitment: &NoteCommitment,
) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(hash_value("septet/note-key/v1", &(shared_secret.as_bytes(), public_keys, commitment)).0)
}

/// Encrypts `note` to `encryption_key`. An output without a payee is encrypted to the ephemeral key itself.
pub(crate) fn encrypt_note(
    ephemeral_secret: &StaticSecret,
    encryption_key: Option<[u8; 32]>,
    note: &Note,
    memo: Memo,
    request: Option<PaidRequest>,
) -> NoteCiphertext {
    let ephemeral_key = PublicKey::from(ephemeral_secret);
    let encryption_key = encryption_key.map_or(ephemeral_key, PublicKey::from);
    let shared_secret = ephemeral_secret.diffie_hellman(&encryption_key);
    let key = derive_note_key(&shared_secret, [ephemeral_key.as_bytes(), encryption_key.as_bytes()], &note.commit());
    let content = NoteContent {
        amount: note.amount,
        blinding: note.blinding,
        memo,
        request_fingerprint: request.map(|request| request.fingerprint),
        request_nonce: request.map(|request| request.get_nonce()),
    };
    let mut ciphertext = [0; NOTE_CIPHERTEXT_SIZE];
    ciphertext[..PUBLIC_KEY_SIZE].copy_from_slice(ephemeral_key.as_bytes());
    seal_content(&key, &content, &mut ciphertext[PUBLIC_KEY_SIZE..]);
    NoteCiphertext(ciphertext)
}

/// Returns the content of `output` if it is a payment or a deposit to the account of `keys`.
pub(crate) fn decrypt_note(keys: &Keys, output: &OutputNote) -> Option<(Note, NoteContent)> {
    let (ephemeral_key, ciphertext) = output.ciphertext.0.split_first_chunk::<PUBLIC_KEY_SIZE>()?;
    let shared_secret = keys.decryption_key.diffie_hellman(&PublicKey::from(*ephemeral_key));
    let key = derive_note_key(&shared_secret, [ephemeral_key, &keys.address.encryption_key], &output.commitment);
    let deposit_amount = Amount(u64::from_le_bytes(*ephemeral_key.first_chunk()?));
    let content =
        open_content(&key, ciphertext).unwrap_or(NoteContent { amount: deposit_amount, ..Default::default() });
    let owner = keys.address.account_id;
    let note = Note { owner, amount: content.amount, is_registered: false, blinding: content.blinding };
    (note.commit() == output.commitment).then_some((note, content))
}
