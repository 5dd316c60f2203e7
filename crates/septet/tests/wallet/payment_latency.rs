//! Times whole `septet wallet pay` commands with real proofs. `tools/measure-wallet` runs this under faults.

use crate::{network::Network, timing::format_percentiles, user::User};
use fast_socks5::server::Socks5ServerProtocol;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};

fn read_variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Unlike the proxy of the privacy tests, this one reaches banks by their IP addresses.
async fn relay_to_bank(socket: TcpStream) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let (protocol, _) = Socks5ServerProtocol::accept_password_auth(socket, |username, _| Some(username)).await?;
    let (protocol, _, address) = protocol.read_command().await?;
    let mut target = TcpStream::connect(address.to_string()).await?;
    target.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut protocol.reply_success(target.local_addr()?).await?, &mut target).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement, which reads SEPTET_PAYMENT_COUNT, SEPTET_PAUSE_MS and SEPTET_USES_PROXY"]
async fn measure_payments() {
    let network = Network::attach_or_start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address =
        (read_variable("SEPTET_USES_PROXY", 0) == 1).then(|| listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay_to_bank(socket));
        }
    });
    let (payer, payee) =
        tokio::join!(User::create_direct(&network, 1_000_000, proxy_address), User::create_direct(&network, 0, None));
    let pause = Duration::from_millis(read_variable("SEPTET_PAUSE_MS", 0) as u64);
    let mut durations = Vec::new();
    for request in payee.create_requests(read_variable("SEPTET_PAYMENT_COUNT", 100)).await {
        tokio::time::sleep(pause).await;
        let start = Instant::now();
        assert_eq!(payer.run_command(&["pay", &request.to_string(), "--amount", "1"]).await["was_already_paid"], false);
        durations.push(start.elapsed());
    }
    println!("pay: first {} ms, {}", durations[0].as_millis(), format_percentiles(durations));
}
