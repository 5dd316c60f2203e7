//! Start-time fair queueing among banks.

use std::collections::BTreeMap;

use septet_crypto::{BANK_COUNT, BankId};

/// Serves banks with a backlog at equal cost. An item of any other bank waits for at most one item per bank.
pub struct FairQueue<T> {
    /// The items with their costs, by virtual start time.
    items: BTreeMap<(u64, BankId), (usize, T)>,
    finish_times: [u64; BANK_COUNT],
    virtual_time: u64,
    total_cost: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), finish_times: [0; BANK_COUNT], virtual_time: 0, total_cost: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, bank: BankId, cost: usize, item: T) {
        let start_time = self.finish_times[bank.to_index()].max(self.virtual_time);
        self.finish_times[bank.to_index()] = start_time + cost.max(1) as u64;
        self.items.insert((start_time, bank), (cost, item));
        self.total_cost += cost;
    }

    /// Charges the item that matches `predicate` to `bank` as well, if a new item of `bank` would be served before it.
    pub fn advance_item(&mut self, bank: BankId, predicate: impl Fn(&T) -> bool) {
        let start_time = self.finish_times[bank.to_index()].max(self.virtual_time);
        let mut later_items = self.items.extract_if((start_time + 1, BankId::ALL[0]).., |_, (_, item)| predicate(item));
        let Some((_, (cost, item))) = later_items.next() else { return };
        drop(later_items);
        self.total_cost -= cost;
        self.push(bank, cost, item);
    }

    /// Removes items in fair order until their cost reaches `target_cost` or the queue is empty.
    pub fn pop_items(&mut self, target_cost: usize) -> Vec<T> {
        let (remaining_cost, mut items) = (self.total_cost.saturating_sub(target_cost), Vec::new());
        while self.total_cost > remaining_cost
            && let Some(((start_time, _), (cost, item))) = self.items.pop_first()
        {
            self.virtual_time = start_time;
            self.total_cost -= cost;
            items.push(item);
        }
        items
    }

    pub fn get_total_cost(&self) -> usize {
        self.total_cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_service_by_cost_despite_backlog() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push(BankId::ALL[0], 4, 'a'));
        assert_eq!(queue.pop_items(8), ['a', 'a']);
        (0..8).for_each(|_| queue.push(BankId::ALL[1], 1, 'b'));
        assert_eq!(String::from_iter(queue.pop_items(20)), "bbbbabbbbaa");
        assert_eq!(queue.get_total_cost(), 380);
        queue.push(BankId::ALL[0], 4, 'c');
        queue.advance_item(BankId::ALL[2], |item| *item == 'c');
        assert_eq!(queue.pop_items(4), ['c']);
        assert_eq!(queue.get_total_cost(), 380);
    }
}
