//! The full tiles on the host's disk. Each read is checked against its parent, so no write needs a sync.

use std::{fs::File, io, os::unix::fs::FileExt as _, path::Path};

use anyhow::{Context as _, Result};
use septet_config::files;
use septet_crypto::{FieldElement, TILE_LEVEL_COUNT, TILE_WIDTH, decode, encode};

const TILE_SIZE: usize = TILE_WIDTH * size_of::<FieldElement>();

/// One sparse file for each level. That of the leaves is a ring buffer.
pub struct TileFiles {
    files: Vec<File>,
    /// The number of tiles that the ring buffer holds.
    pub leaf_tile_count: u64,
}

impl TileFiles {
    pub fn open(directory: &Path, max_leaf_bytes: u64) -> Result<Self> {
        files::create_private_directory(directory)?;
        let open_file = |level| {
            let path = directory.join(format!("level-{level}"));
            let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
            file.with_context(|| format!("cannot open {}", path.display()))
        };
        let files: Vec<_> = (0..TILE_LEVEL_COUNT - 1).map(open_file).collect::<Result<_>>()?;
        let leaf_tile_count = (max_leaf_bytes / TILE_SIZE as u64).max(1);
        files[0].set_len(files[0].metadata()?.len().min(leaf_tile_count * TILE_SIZE as u64))?;
        Ok(Self { files, leaf_tile_count })
    }

    fn get_offset(&self, level: usize, index: u64) -> u64 {
        (if level == 0 { index % self.leaf_tile_count } else { index }) * TILE_SIZE as u64
    }

    /// Returns what the tile's slot holds, which can be another tile or damaged.
    pub fn read_tile(&self, level: usize, index: u64) -> Option<Vec<FieldElement>> {
        let mut bytes = [0; TILE_SIZE];
        self.files[level].read_exact_at(&mut bytes, self.get_offset(level, index)).ok()?;
        decode::<[FieldElement; TILE_WIDTH]>(&bytes).ok().map(Vec::from)
    }

    pub fn write_tile(&self, level: usize, index: u64, nodes: &[FieldElement]) -> io::Result<()> {
        self.files[level].write_all_at(&Vec::from_iter(nodes.iter().flat_map(encode)), self.get_offset(level, index))
    }
}
