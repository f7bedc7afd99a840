//! Packing a node's rows as bindings know them, whatever the table has gained since they were written.

use reprise_types::evolution::{OVERFLOW, project};
use reprise_types::{Error, ErrorCode, Field, Reader, Type, row};
use smallvec::SmallVec;

use crate::Shape;
use crate::expected::growable;

/// Where each of a [`Shape`]'s columns is in a row as the node sends it.
#[derive(Debug)]
pub struct Layout {
    columns: Vec<Field>,
    /// Each has the type that the bindings know, if the column's has grown since.
    places: Vec<(usize, Option<Type>)>,
}

impl Layout {
    /// Fails unless rows with these columns have all that the shape promises.
    pub fn new(shape: &Shape, columns: &[Field]) -> Result<Self, Error> {
        let (places, columns) = (shape.places_in(columns)?, columns.to_vec());
        let known = places.into_iter().zip(shape.columns);
        let places = known
            .map(|(place, (_, ty))| (place, growable(ty).filter(|it| *it != columns[place].ty)))
            .collect();
        Ok(Self { columns, places })
    }

    /// Appends a row with just the shape's columns and types.
    pub fn project(&self, packed: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        let projected = row::check(&self.columns, packed).and_then(|()| {
            let values: SmallVec<[_; 16]> = row::columns(&self.columns, packed).collect();
            self.places
                .iter()
                .try_for_each(|&(place, ref older)| match older {
                    None => {
                        out.extend_from_slice(values[place]);
                        Ok(())
                    }
                    Some(ty) => project(
                        ty,
                        &self.columns[place].ty,
                        &mut Reader::new(values[place]),
                        out,
                    ),
                })
        });
        projected.map_err(|problem| match problem {
            OVERFLOW => ErrorCode::OutdatedClient.because(problem.0),
            _ => ErrorCode::Malformed.because(problem.to_string()),
        })
    }
}
