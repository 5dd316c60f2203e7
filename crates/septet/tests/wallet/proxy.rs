//! SOCKS5 proxies that record their clients' credentials, or limit their rate.

use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};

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

/// A proxy to the loopback address, whose connections share one link.
pub struct ShapedLink {
    pub address: String,
    /// The number of packets that clients have sent.
    pub write_count: watch::Sender<usize>,
    /// The bytes per second of the download and of the upload, each with the permit to send a packet.
    directions: [Option<(u32, Semaphore)>; 2],
    ports: Mutex<BTreeSet<u16>>,
}

impl ShapedLink {
    /// `rates` has the bytes per second of the download and of the upload.
    pub async fn start(rates: Option<(u32, u32)>) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let directions = <[_; 2]>::from(rates.unzip()).map(|rate| rate.map(|rate| (rate, Semaphore::new(1))));
        let address = listener.local_addr().unwrap().to_string();
        let link = Arc::new(Self { address, write_count: watch::Sender::new(0), directions, ports: Mutex::default() });
        let server = link.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve_connection(socket));
            }
        });
        link
    }

    /// Returns the ports to which clients have connected.
    pub fn list_ports(&self) -> BTreeSet<u16> {
        self.ports.lock().clone()
    }

    async fn serve_connection(self: Arc<Self>, socket: TcpStream) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        let (protocol, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
        let (protocol, _, target) = protocol.read_command().await?;
        let port = target.into_string_and_port().1;
        self.ports.lock().insert(port);
        let mut target = TcpStream::connect(SocketAddr::from(([127, 0, 0, 1], port))).await?;
        target.set_nodelay(true)?;
        let mut client = protocol.reply_success(target.local_addr()?).await?;
        let ((requests, download), (responses, upload)) = (client.split(), target.split());
        tokio::select! {
            result = self.forward_packets(responses, download, false) => Ok(result?),
            result = self.forward_packets(requests, upload, true) => Ok(result?),
        }
    }

    async fn forward_packets(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        is_upload: bool,
    ) -> io::Result<()> {
        let mut packet = [0; 1_400];
        while let size @ 1.. = source.read(&mut packet).await? {
            if let Some((bytes_per_second, permit)) = &self.directions[usize::from(is_upload)] {
                let _permit = permit.acquire().await;
                tokio::time::sleep(Duration::from_secs(size as u64) / *bytes_per_second).await;
            }
            destination.write_all(&packet[..size]).await?;
            self.write_count.send_modify(|count| *count += usize::from(is_upload));
        }
        Ok(())
    }
}
