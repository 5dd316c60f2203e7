//! The store's encodings that other banks supply, for `septet-fuzz`.

use crate::{archive::CatalogPart, gap::BlockPart};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SegmentsAnswer(CatalogPart);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BlocksAnswer(BlockPart);
