//! Lets a form outlive the session in which it was opened.
//!
//! A ticket authorizes one thing: to keep a submission of one form for its officer, who sees it after signing in.

use septet_crypto::{Digest, hash_value};
use subtle::ConstantTimeEq as _;
use zeroize::Zeroizing;

use crate::{
    time::{DAY_MS, get_time_ms},
    web::form::Fields,
};

const LIFETIME_MS: u64 = 3 * DAY_MS;

/// The form and the officer that a ticket names.
pub struct Ticket {
    pub username: String,
    pub form_id: String,
}

/// A key that lasts as long as the process, like the submissions that are kept.
pub struct TicketKey(Zeroizing<[u8; 32]>);

impl Default for TicketKey {
    fn default() -> Self {
        Self(Zeroizing::new(rand::random()))
    }
}

impl TicketKey {
    fn compute_tag(&self, ticket: &Ticket, expiry_ms: u64) -> Digest {
        hash_value("septet/console/form-ticket/v1", &(*self.0, &ticket.username, &ticket.form_id, expiry_ms))
    }

    /// Returns `ticket` as a query string.
    pub fn encode_ticket(&self, ticket: &Ticket) -> String {
        let expiry_ms = get_time_ms() + LIFETIME_MS;
        let mut fields = Fields::default();
        fields.set_text("officer", &ticket.username);
        fields.set_text("form", &ticket.form_id);
        fields.set_text("expiry", expiry_ms);
        fields.set_text("tag", self.compute_tag(ticket, expiry_ms));
        fields.to_query()
    }

    /// Returns the ticket in `fields`, if it is authentic and has not expired.
    pub fn verify_ticket(&self, fields: &Fields) -> Option<Ticket> {
        let ticket = Ticket { username: fields.get_text("officer").into(), form_id: fields.get_text("form").into() };
        let expiry_ms = fields.parse_field("expiry").ok().filter(|&expiry_ms| expiry_ms > get_time_ms())?;
        let expected_tag = self.compute_tag(&ticket, expiry_ms).to_string();
        bool::from(expected_tag.as_bytes().ct_eq(fields.get_text("tag").as_bytes())).then_some(ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_changed_ticket() {
        let key = TicketKey::default();
        let query = key.encode_ticket(&Ticket { username: "maker-1".into(), form_id: "f1".into() });
        let verify_query = |key: &TicketKey, query: &str| {
            key.verify_ticket(&Fields::from_query(&format!("/?{query}").parse().unwrap())).map(|ticket| ticket.username)
        };
        assert_eq!(verify_query(&key, &query).as_deref(), Some("maker-1"));
        assert_eq!(verify_query(&TicketKey::default(), &query), None);
        for (original, changed) in [("maker-1", "maker-2"), ("form=f1", "form=f2"), ("expiry=", "expiry=9")] {
            assert_eq!(verify_query(&key, &query.replace(original, changed)), None, "{changed}");
        }
    }
}
