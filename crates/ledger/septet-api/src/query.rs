//! The mapping between public ledger queries and URL paths.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::TileId;
use septet_ledger::{
    CommitteeEpoch, Sequence,
    view::{
        FindPayment, GetBucket, GetCommitteeChanges, GetDirectory, GetFreezeExcerpt, GetFreezeUpdate, GetStatus,
        GetTile, GetWalletOperation, ListFreezeChanges, TypedQuery,
    },
};

use crate::{
    ApiError,
    endpoint::{self, Endpoint},
};

/// A query that the wallet API serves. No query about orders implements it.
pub trait WalletQuery: TypedQuery<Output: BorshSerialize + BorshDeserialize + Send> + Send + Sync + 'static {
    /// The endpoint that answers the query.
    const ENDPOINT: Endpoint;

    /// Returns the URL path of the query.
    fn to_path(&self) -> String;

    /// Parses a URL path that matches the pattern of [`Self::ENDPOINT`].
    fn from_path(path: &str) -> Result<Self, ApiError>;
}

/// `shape` is both the pattern that binds the parameters and the expression that builds the query from them.
macro_rules! impl_wallet_query {
    ($query:ident, $endpoint:ident) => {
        impl WalletQuery for $query {
            const ENDPOINT: Endpoint = endpoint::$endpoint;

            fn to_path(&self) -> String {
                Self::ENDPOINT.path.to_owned()
            }

            fn from_path(_: &str) -> Result<Self, ApiError> {
                Ok(Self)
            }
        }
    };
    ($query:ident, $endpoint:ident, [$($parameter:ident),+], $($shape:tt)+) => {
        impl WalletQuery for $query {
            const ENDPOINT: Endpoint = endpoint::$endpoint;

            fn to_path(&self) -> String {
                let $($shape)+ = self;
                format!("{}{}", Self::ENDPOINT.get_prefix(), [$($parameter.to_string()),+].join("/"))
            }

            fn from_path(path: &str) -> Result<Self, ApiError> {
                $(let $parameter = Self::ENDPOINT.parse_parameter(path, stringify!($parameter))?;)+
                Ok($($shape)+)
            }
        }
    };
}

impl_wallet_query!(FindPayment, NULLIFIER, [nullifier], Self(nullifier));
impl_wallet_query!(GetWalletOperation, OPERATION, [sequence], Self(Sequence(sequence)));
impl_wallet_query!(GetCommitteeChanges, COMMITTEES, [first_epoch], Self { first_epoch: CommitteeEpoch(first_epoch) });
impl_wallet_query!(GetTile, TILE, [level, index, width], Self(TileId { level, index, width }));
impl_wallet_query!(GetFreezeUpdate, FREEZE_CHANGES, [since_version], Self { since_version });
impl_wallet_query!(ListFreezeChanges, FREEZE_LOG, [since_version], Self { since_version });
impl_wallet_query!(GetFreezeExcerpt, FREEZE_SHARDS, [first_shard, shard_count], Self { first_shard, shard_count });
impl_wallet_query!(
    GetBucket,
    BUCKET,
    [prefix_bits, prefix, start, end],
    Self { prefix_bits, prefix, positions: std::ops::Range { start, end } }
);

impl_wallet_query!(GetStatus, STATUS);
impl_wallet_query!(GetDirectory, DIRECTORY);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    fn assert_round_trip<Q: WalletQuery>(path: &str) {
        let query = Q::from_path(path).unwrap();
        assert_eq!(query.to_path(), path);
        assert!(query.into().is_public());
    }

    #[test]
    fn converts_between_paths_and_public_queries() {
        assert_round_trip::<GetStatus>("/v1/status");
        assert_round_trip::<GetDirectory>("/v1/directory");
        assert_round_trip::<FindPayment>(&format!("/v1/nullifiers/{}", "01".repeat(32)));
        assert_round_trip::<GetWalletOperation>("/v1/operations/9");
        assert_round_trip::<GetCommitteeChanges>("/v1/committees/0");
        assert_round_trip::<GetTile>("/v1/tiles/1/2/256");
        assert_round_trip::<GetFreezeUpdate>("/v1/freeze-list/changes/3");
        assert_round_trip::<GetFreezeExcerpt>("/v1/freeze-list/shards/4/5");
        assert_round_trip::<GetBucket>("/v1/buckets/3/5/10/900");
        let expected = GetBucket { prefix_bits: 3, prefix: 5, positions: 10..900 };
        assert_eq!(GetBucket::from_path("/v1/buckets/3/5/10/900"), Ok(expected));
    }

    #[test]
    fn names_the_invalid_parameter() {
        let error = GetTile::from_path("/v1/tiles/1/-2/256").unwrap_err();
        assert_eq!(
            error,
            ApiError::new(ErrorCode::InvalidQuery, "path parameter index: invalid digit found in string")
        );
    }
}
