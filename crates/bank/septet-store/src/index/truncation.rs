//! Removes the newest entries from the runs, for a rollback below the manifest's snapshot.

use super::{Index, Key, RunDescriptor};
use crate::error::Result;

impl Index {
    /// Returns runs that hold exactly the entries with values below `value_count`, and writes those that are new.
    ///
    /// Lookups in this index do not change. The next one that is opened removes the files that it does not list.
    pub fn write_runs_below(&self, value_count: u64) -> Result<Vec<RunDescriptor>> {
        let (runs, mut descriptors) = (self.contents.read().runs.clone(), Vec::new());
        for run in runs.iter() {
            let RunDescriptor { partition, entry_count, ref value_range, .. } = run.descriptor;
            if value_range.end <= value_count {
                descriptors.push(run.descriptor.clone());
                continue;
            }
            run.pin_file();
            if value_range.start < value_count {
                let mut writer = self.create_run(partition, entry_count)?;
                for batch in run.scan_entries(0..=Key::MAX) {
                    let mut entries = batch?.into_iter().filter(|entry| entry.value < value_count);
                    entries.try_for_each(|entry| writer.push(entry))?;
                }
                descriptors.push(writer.finish()?);
            }
        }
        Ok(descriptors)
    }
}
