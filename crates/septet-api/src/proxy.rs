//! The SOCKS5 proxy and its authentication method.

use std::io;

use reqwest::Proxy;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};
use url::Url;

use crate::ClientError;

const SOCKS_VERSION: u8 = 5;
const USERNAME_METHOD: u8 = 2;

/// The credentials are random, because Tor uses a separate circuit for each distinct pair.
pub(crate) fn create_proxy(address: &str, omits_credentials: bool) -> Result<Proxy, ClientError> {
    let credentials =
        if omits_credentials { String::new() } else { format!("{:032x}:septet@", rand::random::<u128>()) };
    let url = Url::parse(&format!("socks5h://{credentials}{address}"));
    let proxy = url.ok().filter(|url| url.port().is_some()).and_then(|url| Proxy::all(url).ok());
    proxy.ok_or_else(|| ClientError::Configuration(format!("the proxy address is {address:?}, expected host:port")))
}

/// Offers the username method of RFC 1928 to the proxy at `address`, and returns whether the proxy refuses it.
///
/// `reqwest` offers only that method if it has credentials, and does not export the type of the resulting error.
pub(crate) async fn refuses_credentials(address: &str) -> io::Result<bool> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(&[SOCKS_VERSION, 1, USERNAME_METHOD]).await?;
    let [version, method] = stream.read_u16().await?.to_be_bytes();
    Ok(version == SOCKS_VERSION && method != USERNAME_METHOD)
}
