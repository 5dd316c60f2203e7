//! What the kernels of all vector backends are written with.

/// Repeats `$body` for each index below `$end`, which is at most 8. Limbs stay in registers only if every index is a
/// constant, and the optimizer does not unroll loops of this size by itself.
macro_rules! unroll {
    ($index:ident < $end:expr, $body:block) => {
        unroll!($index < $end, $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident < $end:expr, $body:block, $($value:literal)*) => {{
        $(
            let $index: usize = $value;
            if $index < $end $body
        )*
    }};
}
pub(crate) use unroll;

/// Defines functions that are always inlined, which `#[target_feature]` does not allow on stable Rust. Each may only
/// be called where its backend's CPU features are available.
#[cfg(target_arch = "x86_64")]
macro_rules! define_inline_kernels {
    ($(
        $(#[$attribute:meta])*
        $visibility:vis fn $name:ident[$($generics:tt)*]($($parameters:tt)*) $(-> $output:ty)? $body:block
    )*) => {$(
        $(#[$attribute])*
        #[inline(always)]
        $visibility unsafe fn $name<$($generics)*>($($parameters)*) $(-> $output)? {
            // SAFETY: the body accesses memory only through references, and the caller guarantees the features.
            unsafe { $body }
        }
    )*};
}
#[cfg(target_arch = "x86_64")]
pub(crate) use define_inline_kernels;
