//! The wallet library.
