//! Selection of the arithmetic backend.

use std::{fmt, sync::LazyLock};

use crate::{BaseLanes, ScalarLanes};

/// The environment variable that selects a backend by its name. If it is unset or empty, the fastest one runs.
///
/// It exists for tests and for measuring a slower backend on a CPU that has a faster one.
pub const BACKEND_VARIABLE: &str = "SEPTET_ARITHMETIC_BACKEND";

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
    /// Four lanes of AVX2 and FMA. Its constructors panic on a CPU without these instructions.
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// One lane of `blst`.
    Portable,
}

impl BackendKind {
    /// Returns the backend of this process.
    ///
    /// # Panics
    ///
    /// Panics if [`Self::read_environment`] fails, so a program calls that function when it starts.
    pub fn detect() -> Self {
        static DETECTED: LazyLock<BackendKind> =
            LazyLock::new(|| BackendKind::read_environment().unwrap_or_else(|error| panic!("{error}")));
        *DETECTED
    }

    /// Returns the backend that [`BACKEND_VARIABLE`] selects.
    pub fn read_environment() -> Result<Self, UnsupportedBackend> {
        Self::select(&std::env::var_os(BACKEND_VARIABLE).unwrap_or_default().to_string_lossy())
    }

    fn select(name: &str) -> Result<Self, UnsupportedBackend> {
        let selected = Self::list_supported().iter().find(|kind| name.is_empty() || kind.to_string() == name);
        selected.copied().ok_or_else(|| UnsupportedBackend(name.to_owned()))
    }

    /// Returns the backends that this CPU can run, fastest first.
    pub fn list_supported() -> &'static [Self] {
        static SUPPORTED: LazyLock<Vec<BackendKind>> = LazyLock::new(|| {
            let candidates = [
                #[cfg(target_arch = "x86_64")]
                crate::ifma::is_supported().then_some(BackendKind::Ifma),
                #[cfg(target_arch = "x86_64")]
                crate::avx2::is_supported().then_some(BackendKind::Avx2),
                Some(BackendKind::Portable),
            ];
            candidates.into_iter().flatten().collect()
        });
        &SUPPORTED
    }
}

/// The value of [`BACKEND_VARIABLE`] names no backend that this CPU can run.
#[derive(Debug, PartialEq, Eq)]
pub struct UnsupportedBackend(String);

impl fmt::Display for UnsupportedBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = BackendKind::list_supported().iter().map(ToString::to_string).collect();
        write!(formatter, "{BACKEND_VARIABLE} is {:?}, but this CPU supports only: {}", self.0, names.join(", "))
    }
}

impl std::error::Error for UnsupportedBackend {}

impl fmt::Display for BackendKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => "ifma",
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => "avx2",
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
            #[cfg(target_arch = "x86_64")]
            $crate::BackendKind::Avx2 => {
                type $backend = $crate::Avx2;
                $body
            }
            $crate::BackendKind::Portable => {
                type $backend = $crate::Portable;
                $body
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_backend_by_name() {
        assert_eq!(BackendKind::select(""), Ok(BackendKind::list_supported()[0]));
        for &kind in BackendKind::list_supported() {
            assert_eq!(BackendKind::select(&kind.to_string()), Ok(kind));
        }
        let message = BackendKind::select("neon").unwrap_err().to_string();
        assert!(message.starts_with("SEPTET_ARITHMETIC_BACKEND is \"neon\"") && message.ends_with("portable"));
    }
}
