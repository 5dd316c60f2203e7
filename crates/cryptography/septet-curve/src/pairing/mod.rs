//! Products of optimal ate pairings.

mod affine_lines;
mod final_exponentiation;
mod fp12;
mod miller_loop;
mod spread;

pub use final_exponentiation::{is_each_lane_one, is_lane_product_one};
pub use miller_loop::{PointPair, PreparedLines, run_miller_loop};
