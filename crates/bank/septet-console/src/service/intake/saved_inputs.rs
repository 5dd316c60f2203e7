//! Stores makers' submissions of the order form across restarts.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encode;

use super::Intake;
use crate::{
    Result,
    storage::{RowExt as _, query_rows},
};

impl Intake {
    pub fn save_input(&self, input_id: &str, input: &impl BorshSerialize) -> Result<()> {
        let sql = "INSERT INTO saved_inputs VALUES (?, ?)";
        self.storage.content.write(|connection| Ok(connection.execute(sql, (input_id, encode(input))).map(drop)?))
    }

    /// Deletes every saved input except those with `input_ids`.
    pub fn retain_inputs(&self, input_ids: &[String]) -> Result<()> {
        let sql = "DELETE FROM saved_inputs WHERE input_id NOT IN (SELECT value FROM json_each(?))";
        let input_ids = serde_json::json!(input_ids).to_string();
        self.storage.content.write(|connection| Ok(connection.execute(sql, [input_ids]).map(drop)?))
    }

    /// Returns the saved inputs, newest first.
    pub fn load_inputs<T: BorshDeserialize>(&self) -> Result<Vec<T>> {
        let sql = "SELECT input FROM saved_inputs ORDER BY rowid DESC";
        self.storage.content.read(|connection| query_rows(connection, sql, (), |row| row.decode_column("input")))
    }
}
