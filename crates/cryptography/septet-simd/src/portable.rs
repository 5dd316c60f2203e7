//! The one-lane backend, on the multiplications and inversions of `blst`.

use std::{
    hint::black_box,
    iter,
    mem::MaybeUninit,
    ops::{Add, Mul, Neg, Sub},
    ptr,
    sync::LazyLock,
};

use blst::{blst_fp, blst_fp2, blst_fr};
use blstrs::Scalar;

use crate::{
    Backend, BaseLanes, Lanes, MAX_LANE_COUNT, Mask, PrimeLanes, Quadratic, ScalarLanes,
    words::{add_modular, divide_by_eight, select_words, subtract_modular},
};

/// The backend that runs on every CPU.
pub struct Portable;

impl Backend for Portable {
    type Fp = Fp;
    type Fr = Fr;
}

/// One element of the base field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Fp(pub blst_fp);

/// One element of the scalar field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fr(pub Scalar);

/// Calls a `blst` function whose first parameter is its output, and returns that output.
macro_rules! call_blst {
    ($function:ident($($argument:expr),*)) => {{
        let mut output = MaybeUninit::uninit();
        // SAFETY: each function passed to this macro reads one value behind each input pointer, which comes from a
        // reference, and initializes the whole output.
        unsafe {
            blst::$function(output.as_mut_ptr(), $($argument),*);
            output.assume_init()
        }
    }};
}

impl Fp {
    /// The modulus `p`, least significant word first.
    pub const MODULUS: [u64; 6] = [
        0xb9fe_ffff_ffff_aaab,
        0x1eab_fffe_b153_ffff,
        0x6730_d2a0_f6b0_f624,
        0x6477_4b84_f385_12bf,
        0x4b1b_a7b6_434b_acd7,
        0x1a01_11ea_397f_e69a,
    ];

    /// Returns `self^((p + 1) / 4)`, which is a square root of `self` or of `-self`.
    pub fn compute_root(self) -> Self {
        Self(call_blst!(blst_fp_sqrt(&self.0)))
    }

    /// Returns the words of `self * 2^384 mod p`.
    #[inline]
    pub(crate) fn to_montgomery(self) -> [u64; 6] {
        self.0.l
    }

    #[inline]
    pub(crate) fn from_montgomery(words: [u64; 6]) -> Self {
        Self(blst_fp { l: words })
    }
}

impl Fr {
    /// The modulus `r`, least significant word first.
    pub const MODULUS: [u64; 4] =
        [0xffff_ffff_0000_0001, 0x53bd_a402_fffe_5bfe, 0x3339_d808_09a1_d805, 0x73ed_a753_299d_7d48];

    /// Returns the words of `self * 2^256 mod r`.
    #[inline]
    pub(crate) fn to_montgomery(self) -> [u64; 4] {
        blst_fr::from(self.0).l
    }

    #[inline]
    pub(crate) fn from_montgomery(words: [u64; 4]) -> Self {
        Self(blst_fr { l: words }.into())
    }
}

/// Implements [`PrimeLanes`] for `$field`, whose only member converts to and from `$raw`, with the named functions.
macro_rules! implement_field {
    (
        $field:ident, $raw:ident, $word_count:literal;
        $multiply:ident, $square:ident, $invert:ident,
        $from_integer:ident, $to_integer:ident
    ) => {
        impl Add for $field {
            type Output = Self;

            #[inline(always)]
            fn add(self, other: Self) -> Self {
                Self::from_montgomery(add_modular(self.to_montgomery(), other.to_montgomery(), &Self::MODULUS))
            }
        }

        impl Sub for $field {
            type Output = Self;

            #[inline(always)]
            fn sub(self, other: Self) -> Self {
                Self::from_montgomery(subtract_modular(self.to_montgomery(), other.to_montgomery(), &Self::MODULUS))
            }
        }

        impl Neg for $field {
            type Output = Self;

            #[inline(always)]
            fn neg(self) -> Self {
                // A constant operand would compile poorly; see `add_modular`.
                black_box(Self::zero()) - self
            }
        }

        impl Mul for $field {
            type Output = Self;

            #[inline(always)]
            fn mul(self, other: Self) -> Self {
                Self(call_blst!($multiply(&self.0.into(), &other.0.into())).into())
            }
        }

        impl Lanes for $field {
            const LANE_COUNT: usize = 1;

            type Element = Self;
            type Packed = Self;
            type Factor = Self;

            #[inline]
            fn zero() -> Self {
                Self::default()
            }

            fn one() -> Self {
                static ONE: LazyLock<$field> =
                    LazyLock::new(|| $field::from_integers(|_| std::array::from_fn(|index| u64::from(index == 0))));
                *ONE
            }

            fn from_fn(get_element: impl Fn(usize) -> Self) -> Self {
                get_element(0)
            }

            #[inline]
            fn to_elements(self) -> impl Iterator<Item = Self> {
                iter::once(self)
            }

            fn gather<'a>(get_packed: impl Fn(usize) -> &'a Self) -> Self {
                *get_packed(0)
            }

            fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Self) {
                if let Some(item) = output.first_mut() {
                    *get_packed(item) = self;
                }
            }

            #[inline]
            fn permute(self, _sources: [u8; MAX_LANE_COUNT]) -> Self {
                self
            }

            #[inline]
            fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
                Self::from_montgomery(select_words(mask & 1 == 1, if_set.to_montgomery(), if_clear.to_montgomery()))
            }

            #[inline]
            fn is_zero(self) -> Mask {
                Mask::from(self.to_montgomery().into_iter().fold(0, |bits, word| bits | word) == 0)
            }

            #[inline]
            fn normalize(self) -> Self {
                self
            }

            #[inline]
            fn square(&self) -> Self {
                Self(call_blst!($square(&self.0.into())).into())
            }

            // In place, because a copy of each square would wait for the stores of the multiplication.
            fn square_repeatedly(&self, count: usize) -> Self {
                let mut power: $raw = self.0.into();
                let pointer = &raw mut power;
                for _ in 0..count {
                    // SAFETY: the pointer is valid for reads and writes, and `blst` allows the output to be the input.
                    unsafe { blst::$square(pointer, pointer) };
                }
                Self(power.into())
            }

            #[inline(always)]
            fn scale(self, factor: u32) -> Self {
                let mut sum = self;
                for bit in (0..factor.ilog2()).rev() {
                    sum = sum + sum;
                    if factor >> bit & 1 == 1 {
                        sum = sum + self;
                    }
                }
                sum
            }

            #[inline]
            fn to_factor(&self) -> Self {
                *self
            }

            #[inline(always)]
            fn sum_products(pairs: &[[&Self; 2]]) -> Self {
                sum_terms(pairs, |left, right| *left * *right)
            }

            fn invert(self) -> Self {
                Self(call_blst!($invert(&self.0.into())).into())
            }
        }

        impl PrimeLanes for $field {
            type Integer = [u64; $word_count];

            fn from_integers(get_integer: impl Fn(usize) -> Self::Integer) -> Self {
                let integer = get_integer(0);
                Self(call_blst!($from_integer(integer.as_ptr())).into())
            }

            #[inline]
            fn to_integers(self) -> impl Iterator<Item = Self::Integer> {
                let (mut integer, element): (_, $raw) = ([0; $word_count], self.0.into());
                // SAFETY: the function writes as many words as the field's elements have, which is `integer.len()`.
                unsafe { blst::$to_integer(integer.as_mut_ptr(), &element) };
                iter::once(integer)
            }
        }
    };
}

implement_field!(
    Fp, blst_fp, 6;
    blst_fp_mul, blst_fp_sqr, blst_fp_inverse,
    blst_fp_from_uint64, blst_uint64_from_fp
);
implement_field!(
    Fr, blst_fr, 4;
    blst_fr_mul, blst_fr_sqr, blst_fr_inverse,
    blst_fr_from_uint64, blst_uint64_from_fr
);

/// Both types consist of two `blst_fp` in C layout, so the pointer is valid for reads as long as `value` is.
#[inline]
fn as_blst_pointer(value: &Quadratic<Fp>) -> *const blst_fp2 {
    ptr::from_ref(value).cast()
}

impl From<blst_fp2> for Quadratic<Fp> {
    #[inline]
    fn from(value: blst_fp2) -> Self {
        Self::new(Fp(value.fp[0]), Fp(value.fp[1]))
    }
}

impl From<Quadratic<Fp>> for blst_fp2 {
    #[inline]
    fn from(value: Quadratic<Fp>) -> Self {
        Self { fp: [value.real.0, value.imaginary.0] }
    }
}

/// Returns the sum of the products of one or more `pairs`.
#[inline(always)]
fn sum_terms<F: Lanes>(pairs: &[[&F; 2]], multiply: impl Fn(&F, &F) -> F) -> F {
    let mut sum = multiply(pairs[0][0], pairs[0][1]);
    for [left, right] in &pairs[1..] {
        sum = sum + multiply(left, right);
    }
    sum
}

impl ScalarLanes for Fr {
    #[inline]
    fn as_factor(&self) -> &Self {
        self
    }
}

impl BaseLanes for Fp {
    type QuadraticFactor = Quadratic<Self>;

    #[inline(always)]
    fn divide_by_eight(self) -> Self {
        Self::from_montgomery(divide_by_eight(self.to_montgomery(), &Self::MODULUS))
    }

    #[inline]
    fn to_quadratic_factor(value: &Quadratic<Self>) -> Quadratic<Self> {
        *value
    }

    #[inline(always)]
    fn sum_quadratic_products(pairs: &[[&Quadratic<Self>; 2]]) -> Quadratic<Self> {
        sum_terms(pairs, |left, right| {
            let mut product = MaybeUninit::<Quadratic<Self>>::uninit();
            // SAFETY: as in `call_blst!`; `Quadratic<Fp>` has the layout of `blst_fp2`.
            unsafe {
                blst::blst_fp2_mul(product.as_mut_ptr().cast(), as_blst_pointer(left), as_blst_pointer(right));
                product.assume_init()
            }
        })
    }

    #[inline(always)]
    fn square_quadratic(value: &Quadratic<Self>) -> Quadratic<Self> {
        call_blst!(blst_fp2_sqr(as_blst_pointer(value))).into()
    }
}
