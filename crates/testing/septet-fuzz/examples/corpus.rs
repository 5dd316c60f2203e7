//! Writes valid inputs of each decoder to `DIRECTORY/<decoder>/`, and prints the decoders' names.

use std::{env, fs, io, path::PathBuf};

use rand::SeedableRng as _;

fn main() -> io::Result<()> {
    let root = PathBuf::from(env::args_os().nth(1).ok_or_else(|| io::Error::other("usage: corpus DIRECTORY"))?);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for decoder in septet_fuzz::list_decoders() {
        let directory = root.join(decoder.name);
        fs::create_dir_all(&directory)?;
        for index in 0..128 {
            fs::write(directory.join(format!("valid-{index}")), (decoder.generate_input)(&mut rng))?;
        }
        println!("{}", decoder.name);
    }
    Ok(())
}
