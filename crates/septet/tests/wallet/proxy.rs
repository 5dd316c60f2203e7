//! A SOCKS5 proxy that records its clients' credentials.

use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};
use tokio::net::{TcpSocket, TcpStream};

/// The SOCKS5 username of each outgoing connection of the proxy, by its source address and its target port.
pub type Usernames = Arc<Mutex<BTreeMap<(SocketAddr, String), String>>>;

pub async fn relay_connection(
    socket: TcpStream,
    usernames: Usernames,
    accepts_credentials: bool,
) -> anyhow::Result<()> {
    let (protocol, username) = if accepts_credentials {
        Socks5ServerProtocol::accept_password_auth(socket, |username, _| Some(username)).await?
    } else {
        (Socks5ServerProtocol::accept_no_auth(socket).await?, Some(String::new()))
    };
    let (protocol, _, TargetAddr::Domain(host, port)) = protocol.read_command().await? else {
        anyhow::bail!("the wallet resolved the host name itself");
    };
    // A later connection can reuse the source port, so each has its own loopback address too.
    let source = TcpSocket::new_v4()?;
    source.bind(([127, 1, rand::random(), rand::random()], 0).into())?;
    let mut target = source.connect(([127, 0, 0, 1], port).into()).await?;
    target.set_nodelay(true)?;
    usernames.lock().insert((target.local_addr()?, format!("{host}:{port}")), username.unwrap());
    tokio::io::copy_bidirectional(&mut protocol.reply_success(target.local_addr()?).await?, &mut target).await?;
    Ok(())
}
