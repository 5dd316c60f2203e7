//! Selection of the arithmetic backend.

use std::{fmt, sync::LazyLock};

use crate::{BaseLanes, ScalarLanes};

/// The environment variable that selects the portable backend when it is `1`.
///
/// It exists for tests and for measuring CPUs without IFMA; see `journal/lane-arithmetic.md` for what it costs.
pub const FORCE_PORTABLE_VARIABLE: &str = "SEPTET_FORCE_PORTABLE";

/// An implementation of both fields with one lane count.
pub trait Backend: 'static {
    /// The 381-bit base field.
    type Fp: BaseLanes;
    /// The 255-bit scalar field, which is also the base field of Jubjub.
    type Fr: ScalarLanes;
}

/// Names a [`Backend`] at run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackendKind {
    /// Eight lanes of AVX-512 IFMA. Its constructors panic on a CPU without these instructions.
    #[cfg(target_arch = "x86_64")]
    Ifma,
    /// One lane of `blst`.
    Portable,
}

impl BackendKind {
    /// Returns the fastest backend of this CPU, unless [`FORCE_PORTABLE_VARIABLE`] is set.
    pub fn detect() -> Self {
        static DETECTED: LazyLock<BackendKind> = LazyLock::new(|| {
            let is_forced = std::env::var_os(FORCE_PORTABLE_VARIABLE).is_some_and(|value| value == "1");
            if is_forced { BackendKind::Portable } else { BackendKind::list_supported()[0] }
        });
        *DETECTED
    }

    /// Returns the backends that this CPU can run, fastest first.
    pub fn list_supported() -> &'static [Self] {
        #[cfg(target_arch = "x86_64")]
        if crate::ifma::is_supported() {
            return &[Self::Ifma, Self::Portable];
        }
        &[Self::Portable]
    }
}

impl fmt::Display for BackendKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => "ifma",
            Self::Portable => "portable",
        })
    }
}

/// Evaluates an expression with a type name bound to the [`Backend`] of a [`BackendKind`].
#[macro_export]
macro_rules! dispatch {
    ($kind:expr, $backend:ident => $body:expr) => {
        match $kind {
            #[cfg(target_arch = "x86_64")]
            $crate::BackendKind::Ifma => {
                type $backend = $crate::Ifma;
                $body
            }
            $crate::BackendKind::Portable => {
                type $backend = $crate::Portable;
                $body
            }
        }
    };
}
