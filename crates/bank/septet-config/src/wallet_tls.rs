//! The self-signed certificate of a new bank's wallet API.

use crate::{BankLayout, DescriptorFile, TlsConfig, create_bank, files};
use anyhow::Result;
use p256::ecdsa::{self, signature::Signer};
use rand::CryptoRng;
use rcgen::{CertificateParams, KeyPair, PublicKeyData, SignatureAlgorithm, SigningKey};
use std::{collections::BTreeSet, path::Path};
use zeroize::Zeroizing;

pub(crate) const CERTIFICATE_PATH: &str = "wallet-api.pem";
const PRIVATE_KEY_PATH: &str = "secrets/worker/wallet-api.key";
/// The PKCS #8 encoding of a P-256 key, up to its 32-byte scalar (RFC 5208 and RFC 5915).
const P256_KEY_PREFIX: &[u8] = b"\x30\x41\x02\x01\x00\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\
    \x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x04\x27\x30\x25\x02\x01\x01\x04\x20";

/// Every session of a wallet is a full handshake, and P-256 is the fastest curve that all TLS clients accept.
///
/// The machines of a benchmark must derive the same certificates, because genesis has a hash of them. `rcgen` takes no
/// random generator for a key or for a signature's nonce, so this key signs with the nonce of RFC 6979.
struct DeterministicKey {
    key_pair: Zeroizing<KeyPair>,
    signer: ecdsa::SigningKey,
}

impl DeterministicKey {
    fn generate(rng: &mut impl CryptoRng) -> Result<Self> {
        let mut encoding = Zeroizing::new([P256_KEY_PREFIX, &[0; 32]].concat());
        rng.fill_bytes(&mut encoding[P256_KEY_PREFIX.len()..]);
        Ok(Self {
            key_pair: Zeroizing::new(KeyPair::try_from(encoding.as_slice())?),
            signer: ecdsa::SigningKey::from_slice(&encoding[P256_KEY_PREFIX.len()..])?,
        })
    }
}

impl PublicKeyData for DeterministicKey {
    fn der_bytes(&self) -> &[u8] {
        self.key_pair.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.key_pair.algorithm()
    }
}

impl SigningKey for DeterministicKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: ecdsa::Signature = self.signer.sign(message);
        Ok(signature.to_der().as_bytes().to_vec())
    }
}

/// Returns a self-signed certificate for `hosts` and its private key, both as PEM. Equal arguments give equal results.
pub fn generate_certificate(hosts: Vec<String>, rng: &mut impl CryptoRng) -> Result<(String, Zeroizing<String>)> {
    let key = DeterministicKey::generate(rng)?;
    Ok((CertificateParams::new(hosts)?.self_signed(&key)?.pem(), Zeroizing::new(key.key_pair.serialize_pem())))
}

/// Writes a certificate for `host` and its key to the paths of `tls` in `directory`, and returns the certificate.
///
/// An existing key, such as a restored one, is kept with its certificate.
pub fn create_certificate_if_absent(
    directory: &Path,
    tls: &TlsConfig,
    host: &str,
    rng: &mut impl CryptoRng,
) -> Result<String> {
    let (certificate_path, key_path) = (directory.join(&tls.certificate), directory.join(&tls.private_key));
    if !key_path.exists() {
        let (certificate, private_key) = generate_certificate(vec![host.trim_matches(['[', ']']).to_owned()], rng)?;
        files::write_public_file(&certificate_path, certificate.as_bytes())?;
        files::write_private_file(&key_path, private_key.as_bytes())?;
    }
    Ok(String::from_utf8(files::read_file(&certificate_path)?)?)
}

/// Like [`create_bank`], and the workers serve wallets with TLS under a new self-signed certificate.
pub fn create_bank_with_tls(
    path: &Path,
    name: &str,
    mut layout: BankLayout,
    rng: &mut impl CryptoRng,
) -> Result<DescriptorFile> {
    let hosts: BTreeSet<_> = layout.addresses.workers.iter().map(|address| address.get_host().to_string()).collect();
    let (certificate, private_key) = generate_certificate(Vec::from_iter(hosts), rng)?;
    for worker in &mut layout.config.workers {
        worker.tls = Some(TlsConfig { certificate: CERTIFICATE_PATH.into(), private_key: PRIVATE_KEY_PATH.into() });
    }
    for url in &mut layout.wallet_urls {
        *url = url.replacen("http:", "https:", 1);
    }
    layout.tls_certificate = Some(certificate.clone());

    let descriptor = create_bank(path, name, layout, rng)?;
    files::write_public_file(&path.join(CERTIFICATE_PATH), certificate.as_bytes())?;
    files::write_private_file(&path.join(PRIVATE_KEY_PATH), private_key.as_bytes())?;
    Ok(descriptor)
}
