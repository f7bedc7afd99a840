//! A whole table, with a stamp on each row by which an import can tell whether it has changed since.

use reprise_node::{Request, RequestKind};
use reprise_types::protocol::Rows;
use reprise_types::{Data, Error, ErrorCode, Field, Identity, Malformed, Type};
use reprise_world::edit::{STAMP_FIELD, stamps};

use super::{Answer, Front};

impl Front {
    /// Runs a request for all of a table's rows, and adds their stamps as a last column.
    pub(super) async fn export(
        &self,
        caller: Identity,
        mut query: Box<Request>,
    ) -> Result<Answer, Error> {
        if query.nonce.is_none() {
            let kind = RequestKind::Status;
            let status = Box::new(Request {
                kind,
                ..(*query).clone()
            });
            let status = match self.ask(status).await? {
                Answer::Json(status) => status,
                elsewhere => return Ok(elsewhere),
            };
            // A local read needs no one's word, and any other is refused if the copy is of an earlier world.
            let nonce = status["nonce"]
                .as_str()
                .or(status["unconfirmed_nonce"].as_str());
            query.nonce = nonce.and_then(|it| it.parse().ok());
        }
        let gone = || ErrorCode::UnknownWorld.because("that world has just been deleted");
        let world = query.nonce.ok_or_else(gone)?;
        let mut found = match self.ask(query).await? {
            Answer::Rows(found) => found,
            elsewhere => return Ok(elsewhere),
        };

        let add_stamps = || {
            let Rows { columns, rows, .. } = &mut found;
            let stamps = stamps(Some(world), columns, || rows.iter().map(|it| &it[..]));
            let stamped = rows.iter().zip(stamps).map(|(row, stamp)| {
                let mut row = row.to_vec();
                stamp?.to_string().pack(&mut row);
                Ok(row.into())
            });
            *rows = stamped.collect::<Result<_, Malformed>>()?;
            columns.push(Field::new(STAMP_FIELD, Type::String));
            Ok(())
        };
        let added = self.answers.write_large(caller, add_stamps).await;
        added.map_err(|it: Malformed| ErrorCode::Unavailable.because(it.0))?;
        Ok(Answer::Rows(found))
    }
}
