//! Approved payouts as the ISO 20022 message pain.001.001.09.

use crate::{
    Day,
    xml::{MessageWriter, write_message},
};
use septet_crypto::{Amount, BankId, LedgerId, hash_value};
use septet_ledger::{Beneficiary, BeneficiaryError, Currency, PaymentReference};
use std::{
    fmt,
    io::{self, Write},
    str::FromStr,
};

/// The customary value of a mandatory field that the sender does not know.
const NOT_PROVIDED: &str = "NOTPROVIDED";
/// The IBAN prefixes of the European Economic Area, and of the other countries that have been in SEPA since 2019.
const SEPA_COUNTRIES: &str =
    "AD AT BE BG CH CY CZ DE DK EE ES FI FR GB GI GR HR HU IE IS IT LI LT LU LV MC MT NL NO PL PT RO SE SI SK SM VA";
/// SEPA's limit for a credit transfer, in cents.
const MAX_SEPA_AMOUNT: Amount = Amount(99_999_999_999);
/// SEPA's limit for a name.
const MAX_NAME_CHARACTERS: usize = 70;

/// The bank's own account from which it pays, written like a [`Beneficiary`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DebtorAccount(Beneficiary);

/// Text that is not a [`DebtorAccount`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid debtor account: {}", .0.to_string().replace("the beneficiary", "the text"))]
pub struct DebtorAccountError(BeneficiaryError);

impl FromStr for DebtorAccount {
    type Err = DebtorAccountError;

    fn from_str(text: &str) -> Result<Self, DebtorAccountError> {
        text.parse().map(Self).map_err(DebtorAccountError)
    }
}

impl fmt::Display for DebtorAccount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0.get_canonical_form())
    }
}

/// One payment of a [`PayoutFile`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayoutInstruction {
    /// The withdrawal, which becomes the end-to-end id.
    pub reference: PaymentReference,
    /// The amount in minor units.
    pub amount: Amount,
    /// The account to pay.
    pub beneficiary: Beneficiary,
}

/// The payouts that a bank hands to its payment system.
#[derive(Clone, Debug)]
pub struct PayoutFile {
    /// The ledger.
    pub ledger_id: LedgerId,
    /// Its currency.
    pub currency: Currency,
    /// The paying bank.
    pub bank: BankId,
    /// That bank's name.
    pub bank_name: String,
    /// The account to debit.
    pub debtor_account: DebtorAccount,
    /// The first millisecond of the period in which the payouts were recorded.
    pub start_ms: u64,
    /// The millisecond after that period. It is the time of the file, and its day is the requested execution date.
    pub end_ms: u64,
    /// The payments. The schema needs at least one.
    pub instructions: Vec<PayoutInstruction>,
}

impl PayoutFile {
    /// Returns the message's id, by which a payment system detects a second copy.
    pub fn compute_id(&self) -> String {
        Self::derive_id(self.ledger_id, self.bank, self.start_ms, self.end_ms)
    }

    /// Returns the id of `bank`'s file for a period, which a console that knows only the period can thus name.
    pub fn derive_id(ledger_id: LedgerId, bank: BankId, start_ms: u64, end_ms: u64) -> String {
        let hash = hash_value("septet/payout-file/v1", &(ledger_id, bank, start_ms, end_ms));
        format!("SEPTET-{:.28}", hash.to_string())
    }

    /// Returns the sum of the payments.
    pub fn compute_total(&self) -> u128 {
        self.instructions.iter().map(|instruction| u128::from(instruction.amount)).sum()
    }

    /// Returns whether the SEPA credit transfer scheme allows `instruction`.
    fn is_sepa_transfer(&self, instruction: &PayoutInstruction) -> bool {
        let is_sepa_account = |account: &Beneficiary| {
            account.get_bic_and_account().is_none()
                && SEPA_COUNTRIES.split(' ').any(|country| account.get_canonical_form().starts_with(country))
        };
        self.currency.code == "EUR"
            && self.currency.decimals == 2
            && instruction.amount <= MAX_SEPA_AMOUNT
            && is_sepa_account(&self.debtor_account.0)
            && is_sepa_account(&instruction.beneficiary)
    }

    /// Writes the message. SEPA payments have their own `PmtInf`, so that no other payment gets them refused.
    pub fn write_pain001(&self, output: impl Write) -> io::Result<()> {
        let id = self.compute_id();
        let bank_name = String::from_iter(self.bank_name.chars().take(MAX_NAME_CHARACTERS));
        let write_totals = |message: &mut MessageWriter<'_, _>, instructions: &[&PayoutInstruction]| {
            message.write_text("NbOfTxs", &instructions.len().to_string())?;
            message.write_sum("CtrlSum", instructions.iter().map(|instruction| u128::from(instruction.amount)).sum())
        };
        let write_payments =
            |message: &mut MessageWriter<'_, _>, instructions: &[&PayoutInstruction], is_sepa: bool| {
                message.write_text("PmtInfId", &if is_sepa { id.replacen("SEPTET", "SEPA", 1) } else { id.clone() })?;
                message.write_text("PmtMtd", "TRF")?;
                write_totals(message, instructions)?;
                if is_sepa {
                    message.write_text("PmtTpInf/SvcLvl/Cd", "SEPA")?;
                }
                message.write_text("ReqdExctnDt/Dt", &Day::from_time_ms(self.end_ms).to_string())?;
                message.write_text("Dbtr/Nm", &bank_name)?;
                write_account(message, "DbtrAcct", &self.debtor_account.0)?;
                match self.debtor_account.0.get_bic_and_account() {
                    Some((bic, _)) => message.write_text("DbtrAgt/FinInstnId/BICFI", bic)?,
                    None => message.write_text("DbtrAgt/FinInstnId/Othr/Id", NOT_PROVIDED)?,
                }
                instructions.iter().try_for_each(|instruction| write_instruction(message, instruction))
            };
        let (sepa, other): (Vec<_>, Vec<_>) = self.instructions.iter().partition(|item| self.is_sepa_transfer(item));
        write_message(output, "pain.001.001.09", &self.currency, |message| {
            message.write_group("CstmrCdtTrfInitn", |message| {
                message.write_group("GrpHdr", |message| {
                    message.write_text("MsgId", &id)?;
                    message.write_time("CreDtTm", self.end_ms)?;
                    write_totals(message, &Vec::from_iter(&self.instructions))?;
                    message.write_text("InitgPty/Nm", &bank_name)
                })?;
                let mut groups = [(sepa, true), (other, false)].into_iter().filter(|(group, _)| !group.is_empty());
                groups.try_for_each(|(group, is_sepa)| {
                    message.write_group("PmtInf", |message| write_payments(message, &group, is_sepa))
                })
            })
        })
    }
}

fn write_account(message: &mut MessageWriter<'_, impl Write>, name: &str, account: &Beneficiary) -> io::Result<()> {
    message.write_group(name, |message| match account.get_bic_and_account() {
        Some((_, number)) => message.write_text("Id/Othr/Id", number),
        None => message.write_text("Id/IBAN", account.get_canonical_form()),
    })
}

fn write_instruction(message: &mut MessageWriter<'_, impl Write>, instruction: &PayoutInstruction) -> io::Result<()> {
    let PayoutInstruction { reference, amount, beneficiary } = instruction;
    message.start_line()?;
    message.write_group("CdtTrfTxInf", |message| {
        message.write_text("PmtId/EndToEndId", &reference.to_string())?;
        message.write_group("Amt", |message| message.write_amount("InstdAmt", (*amount).into()))?;
        if let Some((bic, _)) = beneficiary.get_bic_and_account() {
            message.write_text("CdtrAgt/FinInstnId/BICFI", bic)?;
        }
        // A withdrawal names an account, and not its holder.
        message.write_text("Cdtr/Nm", NOT_PROVIDED)?;
        write_account(message, "CdtrAcct", beneficiary)?;
        message.write_text("RmtInf/Ustrd", &format!("Septet withdrawal {reference}"))
    })
}
