//! A Sankey diagram from the largest senders to the largest recipients.

use std::{cmp::Reverse, collections::BTreeMap};

use maud::{Markup, html};
use septet_crypto::AccountId;
use septet_ledger::Currency;

use crate::{
    service::results::{Flow, ResultSet},
    web::components::{abbreviate_id, format_money},
};

const ACCOUNTS_PER_SIDE: usize = 7;
const WIDTH: f64 = 1000.0;
const LABEL_WIDTH: f64 = 170.0;
const NODE_WIDTH: f64 = 10.0;
/// The height that represents the sum of all flows.
const TOTAL_HEIGHT: f64 = 280.0;
/// Room for a label of two lines.
const MIN_SLOT_HEIGHT: f64 = 34.0;
const SLOT_GAP: f64 = 8.0;

struct Node {
    account_id: Option<AccountId>,
    amount: u128,
    top: f64,
    height: f64,
    /// The part of `height` that the bands laid out so far occupy.
    used_height: f64,
}

/// Stacks the nodes of one side, largest first and the other accounts last, and returns them with their total height.
fn lay_out_nodes(flows: &[Flow], get_account: fn(&Flow) -> Option<AccountId>, scale: f64) -> (Vec<Node>, f64) {
    let mut amounts = BTreeMap::<_, u128>::new();
    for flow in flows {
        *amounts.entry(get_account(flow)).or_default() += flow.amount;
    }
    let mut amounts = Vec::from_iter(amounts);
    amounts.sort_by_key(|&(account_id, amount)| (account_id.is_none(), Reverse(amount)));
    let mut slot_top = 0.0;
    let nodes = amounts.into_iter().map(|(account_id, amount)| {
        let height = amount as f64 * scale;
        let slot_height = height.max(MIN_SLOT_HEIGHT);
        let top = slot_top + (slot_height - height) / 2.0;
        slot_top += slot_height + SLOT_GAP;
        Node { account_id, amount, top, height, used_height: 0.0 }
    });
    (nodes.collect(), slot_top)
}

impl Node {
    fn format_name(&self) -> String {
        self.account_id.map_or_else(|| "Other accounts".into(), abbreviate_id)
    }

    /// Reserves room for a band, and returns the band's top edge.
    fn reserve_band(&mut self, height: f64) -> f64 {
        self.used_height += height;
        self.top + self.used_height - height
    }
}

fn render_band(sender: &mut Node, recipient: &mut Node, amount: u128, scale: f64, currency: &Currency) -> Markup {
    let height = amount as f64 * scale;
    let (start, end) = (sender.reserve_band(height), recipient.reserve_band(height));
    let (start_bottom, end_bottom) = (start + height.max(1.0), end + height.max(1.0));
    let (left, middle, right) = (LABEL_WIDTH + NODE_WIDTH, WIDTH / 2.0, WIDTH - LABEL_WIDTH - NODE_WIDTH);
    let outline = format!(
        "M{left} {start:.1}C{middle} {start:.1} {middle} {end:.1} {right} {end:.1}V{end_bottom:.1}\
         C{middle} {end_bottom:.1} {middle} {start_bottom:.1} {left} {start_bottom:.1}Z"
    );
    html! {
        path.band d=(outline) {
            title { (sender.format_name()) " to " (recipient.format_name()) ": " (format_money(currency, amount)) }
        }
    }
}

fn render_node(node: &Node, is_sender: bool, currency: &Currency) -> Markup {
    let (left, label_x, anchor) = if is_sender {
        (LABEL_WIDTH, LABEL_WIDTH - 10.0, "end")
    } else {
        (WIDTH - LABEL_WIDTH - NODE_WIDTH, WIDTH - LABEL_WIDTH + 10.0, "start")
    };
    let center = (node.top + node.height / 2.0).round();
    html! {
        rect x=(left) y=(node.top) width=(NODE_WIDTH) height=(node.height.max(1.0)) {}
        text.name x=(label_x) y=(center - 3.0) text-anchor=(anchor) { (node.format_name()) }
        text x=(label_x) y=(center + 12.0) text-anchor=(anchor) { (format_money(currency, node.amount)) }
    }
}

pub fn render_flows(result: &ResultSet, currency: &Currency) -> Markup {
    let flows = tokio::task::block_in_place(|| result.compute_flows(ACCOUNTS_PER_SIDE));
    if flows.is_empty() {
        return html! { p.empty { "No money moved from one account to another." } };
    }
    let scale = TOTAL_HEIGHT / flows.iter().map(|flow| flow.amount as f64).sum::<f64>();
    let (mut senders, senders_height) = lay_out_nodes(&flows, |flow| flow.sender, scale);
    let (mut recipients, recipients_height) = lay_out_nodes(&flows, |flow| flow.recipient, scale);
    let find_flow = |accounts| flows.iter().find(|flow| (flow.sender, flow.recipient) == accounts);
    html! {
        figure.card {
            svg.flows viewBox={ "0 0 " (WIDTH) " " (senders_height.max(recipients_height).ceil()) } role="img"
                aria-label="Flows from senders to recipients. The totals by account give the amounts as a table." {
                @for (index, sender) in senders.iter_mut().enumerate() {
                    g class=[sender.account_id.map(|_| format!("series-{index}"))] {
                        @for recipient in &mut recipients {
                            @if let Some(flow) = find_flow((sender.account_id, recipient.account_id)) {
                                (render_band(sender, recipient, flow.amount, scale, currency))
                            }
                        }
                        (render_node(sender, true, currency))
                    }
                }
                @for recipient in &recipients { (render_node(recipient, false, currency)) }
            }
            figcaption.hint {
                "Money moves from the senders on the left to the recipients on the right. A band's width shows its "
                "amount. Each side names its " (ACCOUNTS_PER_SIDE) " largest accounts at most."
            }
        }
    }
}
