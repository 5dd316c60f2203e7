//! Compares two wallets and a shop with a model of every cent, through random operations and faults.
//!
//! `SEPTET_MODEL_SEED` selects another sequence.

use super::Shop;
use super::old_copies::get_failure_code;
use crate::common::{commit_order, wait_until};
use crate::network::Network;
use crate::old_copies::{Backup, deliver_payment};
use crate::user::{User, get_text};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _, seq::SliceRandom as _};
use septet_console::model::OrderRequest;
use septet_crypto::{AccountId, OrderId};
use septet_ledger::{OrderKind, ProvenOperation};
use serde_json::{Value, json};

const INITIAL_BALANCE: u64 = 100_000;
const ROUND_COUNT: usize = 3;
const COMPOUND_ROUND_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Pay,
    RepeatPayment,
    KillPayment,
    FreezePayment,
    ReplaceWallet,
    Sell,
    Refund,
    ReplaceShop,
    PayReplacedWallet,
    PayReplacedShop,
    KillRefund,
    FreezeShop,
    RestoreShop,
}

/// A payment from wallet `payer_index` to the other one. Its index in the model is its `--id`.
#[derive(Clone, Copy)]
struct Invoice {
    payer_index: usize,
    minor_units: u64,
}

struct Sale {
    reference: String,
    refundable_minor_units: u64,
}

struct Model {
    network: Network,
    generator: StdRng,
    users: [User; 2],
    balances: [u64; 2],
    backups: [Vec<Backup>; 2],
    invoices: Vec<Invoice>,
    delayed_payments: Vec<ProvenOperation>,
    merchant: User,
    merchant_id: AccountId,
    shop: Option<Shop>,
    sales: Vec<Sale>,
    /// The indexes of the sales in the shop's present database.
    known_sale_indexes: Vec<usize>,
    shop_backups: Vec<(Backup, Vec<usize>)>,
    /// The references that a till has read from the feed.
    feed: Vec<String>,
}

fn format_amount(minor_units: u64) -> String {
    format!("{}.{:02}", minor_units / 100, minor_units % 100)
}

impl Model {
    fn get_shop(&self) -> &Shop {
        self.shop.as_ref().unwrap()
    }

    /// Adds an invoice, which the caller must pay, and returns its index.
    fn add_invoice(&mut self, payer_index: usize) -> usize {
        let minor_units = self.generator.random_range(1..1_000);
        self.balances[payer_index] -= minor_units;
        self.balances[1 - payer_index] += minor_units;
        self.invoices.push(Invoice { payer_index, minor_units });
        self.invoices.len() - 1
    }

    /// Returns the command that pays the invoice with `index`, with a new request.
    async fn create_arguments(&self, index: usize) -> [String; 3] {
        let Invoice { payer_index, minor_units } = self.invoices[index];
        let request = self.users[1 - payer_index].create_request(&format_amount(minor_units), "").await;
        ["pay".into(), request, format!("--id={index}")]
    }

    async fn pay_invoice(&self, index: usize) -> bool {
        let arguments = self.create_arguments(index).await;
        let payer = &self.users[self.invoices[index].payer_index];
        payer.run_command(&arguments.each_ref().map(String::as_str)).await["was_already_paid"] == false
    }

    /// Kills the payment of the invoice with `index` before a bank has it, and returns its command.
    async fn delay_payment(&mut self, index: usize) -> [String; 3] {
        let arguments = self.create_arguments(index).await;
        let payer = &self.users[self.invoices[index].payer_index];
        self.delayed_payments.extend(payer.intercept_payment(&arguments.each_ref().map(String::as_str), 0).await);
        arguments
    }

    async fn deliver_payments(&mut self) {
        for payment in self.delayed_payments.drain(..) {
            deliver_payment(self.network.clients[0].clone(), payment).await;
        }
    }

    async fn replace_wallet(&mut self, index: usize) {
        self.backups[index].push(self.users[index].create_backup());
        if self.generator.random_ratio(1, 3) {
            self.users[index].restore_from_seed().await;
        } else {
            self.users[index].restore_backup(self.backups[index].choose(&mut self.generator).unwrap());
        }
    }

    async fn freeze_account(&self, account_id: AccountId) -> OrderId {
        let freeze = OrderRequest::new_sample(OrderKind::Freeze, &format!("F-{}", rand::random::<u64>()), [account_id]);
        let order_id = commit_order(&self.network.devnet, &freeze).await;
        self.network.wait_for_all_banks().await;
        order_id
    }

    async fn lift_freeze(&self, order_id: OrderId) {
        let unfreeze =
            OrderRequest::new_sample(OrderKind::Unfreeze, &format!("U-{}", rand::random::<u64>()), [order_id]);
        commit_order(&self.network.devnet, &unfreeze).await;
        self.network.wait_for_all_banks().await;
    }

    /// Pays a request after its issuer has been replaced, and has issued and recorded another.
    async fn pay_replaced_wallet(&mut self, payer_index: usize) {
        let index = self.add_invoice(payer_index);
        let arguments = self.create_arguments(index).await;
        self.replace_wallet(1 - payer_index).await;
        let other_index = self.add_invoice(payer_index);
        assert!(self.pay_invoice(other_index).await);
        let result = self.users[payer_index].run_command(&arguments.each_ref().map(String::as_str)).await;
        assert_eq!(result["was_already_paid"], false);
    }

    async fn freeze_payment(&mut self, payer_index: usize) {
        let index = self.add_invoice(payer_index);
        let arguments = self.delay_payment(index).await;
        let payer = &self.users[payer_index];
        let order_id = self.freeze_account(payer.get_address().account_id).await;
        let code = payer.get_error_code(&arguments.each_ref().map(String::as_str)).await;
        let is_pending = payer.run_command(&["balance"]).await["pending_count"] == 1;
        assert_eq!(code, if is_pending { "pending" } else { "account_frozen" });
        self.lift_freeze(order_id).await;
        // A wallet reads the freeze list from its hosts, which follow the banks.
        let is_unfrozen =
            async || payer.try_command(&["sync"]).await.is_ok_and(|report| report["balance"]["is_frozen"] == false);
        wait_until("the wallet sees the unfreeze", is_unfrozen).await;
        self.pay_invoice(index).await;
    }

    async fn sell_item(&mut self, customer_index: usize) {
        let (index, minor_units) = (self.sales.len(), self.generator.random_range(100..1_000));
        let reference =
            self.get_shop().complete_sale(&index.to_string(), minor_units, &self.users[customer_index]).await;
        self.balances[customer_index] -= minor_units;
        self.known_sale_indexes.push(index);
        self.sales.push(Sale { reference, refundable_minor_units: minor_units });
    }

    /// Asks for one cent too much, and then for a part of what remains.
    async fn refund_sale(&mut self, customer_index: usize) {
        if self.known_sale_indexes.is_empty() {
            self.sell_item(customer_index).await;
        }
        let index = *self.known_sale_indexes.choose(&mut self.generator).unwrap();
        let remainder = self.sales[index].refundable_minor_units;
        let minor_units = self.generator.random_range(1..=remainder / 2);
        for (minor_units, expected) in [(remainder + 1, Some("excess_refund")), (minor_units, None)] {
            let payee = self.users[customer_index].create_request(&format_amount(minor_units), "").await;
            let terms = json!({ "request_id": index.to_string(), "payee": payee, "minor_units": minor_units });
            let path = format!("refunds/{}", self.generator.random::<u64>());
            assert_eq!(get_failure_code(&self.get_shop().run_transfer(&path, &terms).await), expected);
        }
        self.sales[index].refundable_minor_units -= minor_units;
        self.balances[customer_index] += minor_units;
    }

    /// Pays a request of the shop after its directory has been replaced.
    async fn pay_replaced_shop(&mut self, customer_index: usize) {
        let (index, minor_units) = (self.sales.len(), self.generator.random_range(100..1_000));
        let request = self.get_shop().issue_request(&index.to_string(), minor_units).await;
        self.known_sale_indexes.push(index);
        self.replace_shop().await;
        let payment = self.users[customer_index].run_command(&["pay", &request]).await;
        self.balances[customer_index] -= minor_units;
        self.sales.push(Sale { reference: get_text(&payment["reference"]), refundable_minor_units: minor_units });
    }

    /// Sells an item, and returns the path and the terms of a refund of half of it, which the caller must complete.
    async fn add_refund(&mut self, customer_index: usize) -> (String, Value) {
        self.sell_item(customer_index).await;
        let index = self.sales.len() - 1;
        let minor_units = self.sales[index].refundable_minor_units / 2;
        self.sales[index].refundable_minor_units -= minor_units;
        self.balances[customer_index] += minor_units;
        let payee = self.users[customer_index].create_request(&format_amount(minor_units), "").await;
        let terms = json!({ "request_id": index.to_string(), "payee": payee, "minor_units": minor_units });
        (format!("refunds/sale-{index}"), terms)
    }

    /// Kills the shop before a bank has its refund, and repeats the refund, possibly in a copy that lacks it.
    async fn kill_refund(&mut self, customer_index: usize) {
        let (path, terms) = self.add_refund(customer_index).await;
        self.shop.take().unwrap().kill_process().await;
        let (backup, shop) = (self.merchant.create_backup(), Shop::start(&self.merchant).await);
        self.delayed_payments.push(shop.intercept_refund(&self.merchant, &path, &terms).await);
        if self.generator.random() {
            self.merchant.restore_backup(&backup);
        }
        if self.generator.random() {
            self.deliver_payments().await;
        }
        self.shop = Some(Shop::start(&self.merchant).await);
        assert_eq!(self.get_shop().run_transfer(&path, &terms).await["status"], "paid");
    }

    /// The frozen shop sells, and pays a refund only after the freeze.
    async fn freeze_shop(&mut self, customer_index: usize) {
        self.get_shop().wait_for_sync().await;
        let order_id = self.freeze_account(self.merchant_id).await;
        let (path, terms) = self.add_refund(customer_index).await;
        self.get_shop().put_object(&path, &terms).await;
        wait_until("the shop is frozen", async || self.get_shop().get_object("status").await["is_frozen"] == true)
            .await;
        assert_eq!(self.get_shop().get_object(&path).await["status"], "pending");
        self.lift_freeze(order_id).await;
        assert_eq!(self.get_shop().run_transfer(&path, &terms).await["status"], "paid");
    }

    async fn restore_shop(&mut self) {
        self.shop.take().unwrap().kill_process().await;
        self.merchant.restore_from_seed().await;
        self.known_sale_indexes.clear();
        self.shop = Some(Shop::start(&self.merchant).await);
    }

    /// Kills the shop, and starts it from the backup of an earlier stop, if there was one.
    async fn replace_shop(&mut self) {
        self.shop.take().unwrap().kill_process().await;
        let new_backup = (self.merchant.create_backup(), self.known_sale_indexes.clone());
        if let Some((backup, sale_indexes)) = self.shop_backups.choose(&mut self.generator) {
            self.merchant.restore_backup(backup);
            self.known_sale_indexes.clone_from(sale_indexes);
        }
        self.shop_backups.push(new_backup);
        self.shop = Some(Shop::start(&self.merchant).await);
    }

    async fn run_operation(&mut self, operation: Operation) {
        let user_index = self.generator.random_range(0..2);
        println!("{operation:?} with wallet {user_index}");
        match operation {
            Operation::Pay => {
                let index = self.add_invoice(user_index);
                assert!(self.pay_invoice(index).await);
            }
            Operation::RepeatPayment => {
                let index = self.generator.random_range(0..self.invoices.len());
                self.replace_wallet(self.invoices[index].payer_index).await;
                self.pay_invoice(index).await;
            }
            Operation::KillPayment => {
                let index = self.add_invoice(user_index);
                self.delay_payment(index).await;
                self.replace_wallet(user_index).await;
                if self.generator.random() {
                    self.deliver_payments().await;
                }
                self.pay_invoice(index).await;
            }
            Operation::FreezePayment => self.freeze_payment(user_index).await,
            Operation::ReplaceWallet => self.replace_wallet(user_index).await,
            Operation::Sell => self.sell_item(user_index).await,
            Operation::Refund => self.refund_sale(user_index).await,
            Operation::ReplaceShop => self.replace_shop().await,
            Operation::PayReplacedWallet => self.pay_replaced_wallet(user_index).await,
            Operation::PayReplacedShop => self.pay_replaced_shop(user_index).await,
            Operation::KillRefund => self.kill_refund(user_index).await,
            Operation::FreezeShop => self.freeze_shop(user_index).await,
            Operation::RestoreShop => self.restore_shop().await,
        }
        self.deliver_payments().await;
    }

    async fn run_shuffled_operations(&mut self, mut operations: Vec<Operation>, first_operations: &[Operation]) {
        operations.shuffle(&mut self.generator);
        for &operation in first_operations.iter().chain(&operations) {
            self.run_operation(operation).await;
            self.check_state().await;
        }
    }

    async fn check_state(&mut self) {
        self.network.wait_for_anchor().await;
        for (user, expected) in self.users.iter().zip(self.balances) {
            let balance = user.run_command(&["sync"]).await["balance"].take();
            let actual = ["available", "pending", "unrecorded"].map(|key| balance[key].as_str());
            assert_eq!(actual, [Some(format_amount(expected).as_str()), Some("0.00"), None]);
        }
        let (shop, expected) = (self.shop.as_ref().unwrap(), 2 * INITIAL_BALANCE - self.balances.iter().sum::<u64>());
        wait_until("the shop has its balance, and the till has every payment", async || {
            let page =
                shop.get_object(&format!("payments?after={}", self.feed.last().map_or("", String::as_str))).await;
            assert!(page["code"].is_null() || page["code"] == "unavailable", "{page}");
            let payments = page["payments"].as_array().into_iter().flatten();
            self.feed.extend(payments.map(|payment| get_text(&payment["reference"])));
            self.feed.len() >= self.sales.len() && shop.get_object("status").await["available_minor_units"] == expected
        })
        .await;
        assert!(self.feed.iter().eq(self.sales.iter().map(|sale| &sale.reference)), "{:?}", self.feed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn matches_a_model_through_random_faults() {
    use Operation::*;
    let network = Network::start_with_notes(300_000).await;
    let create_user = |amount| User::create(&network, amount);
    let (first, second, merchant) =
        tokio::join!(create_user(INITIAL_BALANCE), create_user(INITIAL_BALANCE), create_user(0));
    let users = [first, second];
    let mut model = Model {
        generator: StdRng::seed_from_u64(std::env::var("SEPTET_MODEL_SEED").map_or(1, |text| text.parse().unwrap())),
        balances: [INITIAL_BALANCE; 2],
        backups: users.each_ref().map(|user| vec![user.create_backup()]),
        merchant_id: merchant.get_address().account_id,
        shop: Some(Shop::start(&merchant).await),
        network,
        users,
        merchant,
        invoices: Vec::new(),
        delayed_payments: Vec::new(),
        sales: Vec::new(),
        known_sale_indexes: Vec::new(),
        shop_backups: Vec::new(),
        feed: Vec::new(),
    };
    let operations = [Pay, RepeatPayment, KillPayment, FreezePayment, ReplaceWallet, Sell, Refund, ReplaceShop];
    model.run_shuffled_operations(operations.repeat(ROUND_COUNT), &[Pay, Sell, ReplaceShop]).await;
    let operations = [PayReplacedWallet, PayReplacedShop, KillRefund, FreezeShop, RestoreShop, Refund];
    model.run_shuffled_operations(operations.repeat(COMPOUND_ROUND_COUNT), &[]).await;
}
