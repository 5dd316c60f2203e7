//! The report as text for a terminal.

use super::{OrderReport, PaymentStatistics, Percentiles, Report, WalletReport};
use indicatif::HumanBytes;
use std::fmt;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Payments   {}", self.total)?;
        for (index, phase) in self.phases.iter().enumerate().filter(|_| self.phases.len() > 1) {
            writeln!(formatter, "Phase {:<4} {phase}", index + 1)?;
        }
        let entry_banks = self.entry_banks.iter().filter(|(_, latency)| latency.count > 0);
        let entry_banks = entry_banks.map(|(bank, latency)| format!("{bank}: {}", format_time(latency.p99_ms)));
        writeln!(formatter, "Entry bank p99 {}", Vec::from_iter(entry_banks).join(", "))?;
        self.wallets.iter().try_for_each(|wallets| write_wallets(formatter, wallets))?;
        writeln!(formatter, "Proofs     {} simulated, {} real", self.simulated_proof_count, self.real_proof_count)?;
        writeln!(formatter, "Commit gap {:.0} ms at most", self.max_commit_gap_ms)?;
        writeln!(formatter, "Send lag   p99 {}", format_time(self.generator_lag_p99_ms))?;
        let responses: Vec<_> = self.responses.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(formatter, "Responses  {}", responses.join(", "))?;
        for orders in self.orders.chunk_by(|left, right| left.action == right.action) {
            write_orders(formatter, orders)?;
        }
        for restart in &self.measurements.storage.restarts {
            let (bank, validator_ms, bank_ms) = (restart.bank, restart.validator_ready_ms, restart.bank_ready_ms);
            writeln!(
                formatter,
                "Restart    bank {bank}: validator ready in {validator_ms:.0} ms, all in {bank_ms:.0} ms"
            )?;
        }
        for (role, usage) in &self.measurements.resources {
            let (cpu_us, memory) = (usage.cpu_us_per_payment, HumanBytes(usage.peak_memory_bytes));
            writeln!(formatter, "{role:>10} {cpu_us:.0} us of CPU per payment in all, largest process {memory}")?;
        }
        for (role, stages) in &self.measurements.stages {
            let means: Vec<_> = stages.iter().map(|(stage, time)| format!("{stage} {:.1}", time.mean_ms)).collect();
            writeln!(formatter, "{role:>10} stages, mean ms: {}", means.join(", "))?;
        }
        for violation in &self.violations {
            let (promise, rule, count) = (violation.promise, violation.rule, violation.occurrence_count);
            writeln!(formatter, "VIOLATION  {promise:?} {rule:?} ({count} times): {}", violation.evidence[0])?;
        }
        write!(formatter, "Violations {}", self.violations.len())
    }
}

impl fmt::Display for PaymentStatistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { acknowledged_count, scheduled_count, goodput_per_s, .. } = self;
        write!(formatter, "{acknowledged_count} of {scheduled_count} acknowledged, {goodput_per_s:.0}/s")?;
        if *scheduled_count > 0 {
            let [p50, p99, p999] = [self.latency_p50_ms, self.latency_p99_ms, self.latency_p999_ms].map(format_time);
            write!(formatter, ", p50 {p50}, p99 {p99}, p99.9 {p999}")?;
        }
        Ok(())
    }
}

fn write_wallets(formatter: &mut fmt::Formatter<'_>, report: &WalletReport) -> fmt::Result {
    let WalletReport { paid_count, scheduled_count, paid_per_s, .. } = report;
    writeln!(formatter, "Wallets    {paid_count} of {scheduled_count} whole payments paid, {paid_per_s:.0}/s")?;
    for (label, Percentiles { count, p50_ms, p99_ms, p999_ms }) in [
        ("start to pay", &report.start_to_pay),
        ("pay to context", &report.pay_to_context),
        ("pay to certificate", &report.pay_to_certificate),
        ("pay to end", &report.pay_to_end),
        ("pay to the shop's paid", &report.pay_to_detection),
        ("payroll to certificate", &report.payroll_to_certificate),
        ("sync", &report.sync),
        ("sync after an absence", &report.sync_after_absence),
    ] {
        let [p50, p99, p999] = [*p50_ms, *p99_ms, *p999_ms].map(format_time);
        writeln!(formatter, "Wallets    {label}: {count} times, p50 {p50}, p99 {p99}, p99.9 {p999}")?;
    }
    let operations = Vec::from_iter(report.operations.iter().map(|(purpose, count)| format!("{count:.3} {purpose}")));
    writeln!(formatter, "Operations for each payment: {}", operations.join(", "))?;
    for (kind, traffic) in &report.requests {
        let (count, sent, received) = (traffic.request_count, traffic.sent_bytes, traffic.received_bytes);
        writeln!(
            formatter,
            "Requests   for each payment: {count:.3} {kind}, {sent:.0} bytes sent, {received:.0} received"
        )?;
    }
    for (step, failure) in &report.failures {
        writeln!(formatter, "Failures   {} in {step}, first: {}", failure.count, failure.first_cause)?;
    }
    Ok(())
}

fn write_orders(formatter: &mut fmt::Formatter<'_>, orders: &[OrderReport]) -> fmt::Result {
    let committed_count = orders.iter().filter(|order| order.is_committed).count();
    write!(formatter, "Orders     {}: {committed_count} of {} committed", orders[0].action, orders.len())?;
    if let Some(duration_ms) = orders.iter().filter_map(|order| order.duration_ms).reduce(f64::max) {
        write!(formatter, ", longest {duration_ms:.0} ms")?;
    }
    for bank in orders.iter().flat_map(|order| &order.blamed_banks) {
        write!(formatter, ", bank {bank} blamed")?;
    }
    writeln!(formatter)
}

fn format_time(time_ms: Option<f64>) -> String {
    time_ms.map_or("infinite".into(), |time_ms| format!("{time_ms:.1} ms"))
}
