//! Generates the Kotlin, Swift and Python sources from the metadata in the built library.

use anyhow::{Result, bail};
use uniffi::{GenerateOptions, TargetLanguage};

fn main() -> Result<()> {
    let [_, library_path, output_directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: septet-bindgen LIBRARY OUTPUT_DIRECTORY");
    };
    uniffi::generate(GenerateOptions {
        languages: vec![TargetLanguage::Kotlin, TargetLanguage::Swift, TargetLanguage::Python],
        source: library_path.into(),
        out_dir: output_directory.into(),
        ..GenerateOptions::default()
    })
}
