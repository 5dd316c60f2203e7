//! The requests and responses of the operator API. Times are Unix milliseconds and amounts are minor units.

mod audit;
mod books;
mod customer;
mod deposit_batch;
mod health;
mod hold;
mod officer;
mod order;
mod order_status;
mod person;
mod result;
mod service_account;
mod statement;

pub use audit::*;
pub use books::*;
pub use customer::*;
pub use deposit_batch::*;
pub use health::*;
pub use hold::*;
pub use officer::*;
pub use order::*;
pub use order_status::*;
pub use person::*;
pub use result::*;
use serde::{Deserialize, Serialize};
pub use service_account::*;
pub use statement::*;

/// Number of items in a page, unless the query sets a limit.
pub const DEFAULT_PAGE_SIZE: usize = 50;
/// Maximum number of items in a page.
pub const MAX_PAGE_SIZE: usize = 100_000;

/// Defines a fieldless enum whose JSON, `Display` and `FromStr` forms are its variant names in snake case.
macro_rules! define_text_enum {
    ($(#[$attribute:meta])* $name:ident { $($(#[$variant_attribute:meta])* $variant:ident,)* }
     $(unlisted { $(#[$unlisted_attribute:meta])* $unlisted:ident, })?) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ::serde::Serialize, ::serde::Deserialize, ::utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum $name {
            $($(#[$variant_attribute])* $variant,)*
            $($(#[$unlisted_attribute])* $unlisted,)?
        }

        impl $name {
            /// Every variant that a form or a command offers.
            #[allow(dead_code, reason = "not every enum is listed")]
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }

        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::serde::Serialize::serialize(self, formatter)
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = ::serde::de::value::Error;

            fn from_str(text: &str) -> ::std::result::Result<Self, Self::Err> {
                $crate::model::parse_text(text)
            }
        }
    };
}
pub(crate) use define_text_enum;

/// Parses a value whose JSON form is a string.
pub fn parse_text<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(serde::de::value::StrDeserializer::new(text))
}

/// Selects a page of a searchable list.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct PageQuery {
    /// The search text. Empty text matches every item.
    pub search: String,
    /// Number of matching items to skip.
    pub offset: u32,
    /// Maximum number of items, capped at [`MAX_PAGE_SIZE`].
    pub limit: usize,
}

impl Default for PageQuery {
    fn default() -> Self {
        Self { search: String::new(), offset: 0, limit: DEFAULT_PAGE_SIZE }
    }
}

impl PageQuery {
    pub(crate) fn get_limit(&self) -> usize {
        self.limit.clamp(1, MAX_PAGE_SIZE)
    }

    /// Returns the indexes of the page in a list of `total_count` items.
    pub(crate) fn to_range(&self, total_count: usize) -> std::ops::Range<usize> {
        let start = total_count.min(self.offset as usize);
        start..total_count.min(start + self.get_limit())
    }

    /// Selects the page from all matching `items`.
    pub(crate) fn select_page<'a, T: Clone + 'a>(&self, items: impl IntoIterator<Item = &'a T>) -> Page<T> {
        let mut page = Page { items: Vec::new(), total_count: 0 };
        for item in items {
            if page.total_count >= self.offset as usize && page.items.len() < self.get_limit() {
                page.items.push(item.clone());
            }
            page.total_count += 1;
        }
        page
    }
}

/// Consecutive items of a list.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Page<T> {
    /// The items of this page.
    #[schema(inline)]
    pub items: Vec<T>,
    /// Number of items in all pages.
    pub total_count: usize,
}
