//! Measures a shop under a steady rate of sales. The customers' proofs are simulated, and the shop's are real.

use super::Shop;
use crate::common::retry_until_ok;
use crate::network::Network;
use crate::timing::format_percentiles;
use crate::traffic::set_output;
use crate::user::User;
use futures::{StreamExt as _, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const SALES_PER_SECOND: u32 = 100;
/// The time that a customer takes to pay, which keeps many requests open.
const CUSTOMER_DELAY: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement, which runs for SEPTET_SHOP_SECONDS"]
async fn measure_sales() {
    let seconds: u32 = std::env::var("SEPTET_SHOP_SECONDS").map_or(60, |text| text.parse().unwrap());
    let network = Network::attach_or_start().await;
    let merchant = User::create_direct(&network, 0, None).await;
    let shop = Shop::start(&merchant).await;
    shop.wait_for_pool().await;
    let checkpoint = network.get_checkpoint().await;
    let traffic = std::sync::Arc::new(network.create_traffic().await);

    let start = Instant::now();
    let run_sale = async |index: u32| {
        let scheduled_time = start + Duration::from_secs(1) * index / SALES_PER_SECOND;
        sleep_until(scheduled_time).await;
        let output = shop.create_sale(index as usize).await;
        let issue_latency = scheduled_time.elapsed();
        let traffic = traffic.clone();
        let payments =
            tokio::task::spawn_blocking(move || traffic.simulate_operations(&[output], set_output)).await.unwrap();
        let submit_payment = async {
            sleep_until(scheduled_time + CUSTOMER_DELAY).await;
            let client = &network.clients[index as usize % network.clients.len()];
            retry_until_ok(async || client.submit_operation(&payments[0], Duration::ZERO).await).await;
            Instant::now()
        };
        let wait_for_payment = async {
            assert_eq!(shop.wait_for_status(&format!("requests/{index}")).await["status"], "paid");
            Instant::now()
        };
        let (certificate_time, detection_time) = tokio::join!(submit_payment, wait_for_payment);
        (issue_latency, detection_time - certificate_time)
    };
    let sale_count = seconds * SALES_PER_SECOND;
    let sales: FuturesUnordered<_> = (0..sale_count).map(run_sale).collect();
    let (issue_latencies, detection_latencies) = sales.unzip().await;

    let status = shop.get_object("status").await;
    let mut path = "payments".to_owned();
    let mut completed_count = 0;
    while let Some(payments) = shop.get_object(&path).await["payments"].as_array().filter(|page| !page.is_empty()) {
        completed_count += payments.iter().filter(|payment| payment["completes_request"] == true).count();
        path = format!("payments?after={}", payments.last().unwrap()["reference"].as_str().unwrap());
    }
    assert_eq!(completed_count, sale_count as usize);
    let ledger_payment_count = (network.get_checkpoint().await.note_count - checkpoint.note_count) / 2;
    let wallet_bytes = merchant.get_path("septet-wallet/wallet.bin").metadata().unwrap().len();
    println!("{sale_count} sales in {:.1} s", start.elapsed().as_secs_f64());
    println!("request issued: {}", format_percentiles(issue_latencies));
    println!("payment reported after its certificate: {}", format_percentiles(detection_latencies));
    println!(
        "merges: {}, wallet file: {wallet_bytes} bytes, status: {status}",
        ledger_payment_count - u64::from(sale_count)
    );
}
