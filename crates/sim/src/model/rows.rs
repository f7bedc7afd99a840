//! A sorted list of rows that is cheap to copy, since the history keeps every version of every table.

use std::cmp::Ordering;
use std::rc::Rc;

use super::Row;

/// A page with more rows than this is cut in two.
const PAGE_ROWS: usize = 128;

/// One table's rows, in order. A clone shares the pages until they change.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// None is empty.
    pages: Vec<Rc<Vec<Row>>>,
}

/// A page, and a place in it.
pub(super) type Place = (usize, usize);

impl Rows {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.len()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = &Row> + Clone {
        self.pages.iter().flat_map(|page| page.iter())
    }

    /// Some of them, including all that are not the same in `other`.
    pub fn unshared(&self, other: &Self) -> impl Iterator<Item = &Row> + use<'_> {
        let is_shared = |(ours, theirs): &(&Rc<_>, &Rc<_>)| Rc::ptr_eq(ours, theirs);
        let pairs = self.pages.iter().zip(&other.pages);
        let rest = &self.pages[pairs.take_while(is_shared).count()..];
        let pairs = rest.iter().rev().zip(other.pages.iter().rev());
        let middle = &rest[..rest.len() - pairs.take_while(is_shared).count()];
        middle.iter().flat_map(|page| page.iter())
    }

    /// Where a row is, or else where it belongs, as in a binary search.
    pub(super) fn find(&self, order: impl Fn(&Row) -> Ordering) -> Result<Place, Place> {
        let not_beyond = self.pages.partition_point(|page| order(&page[0]).is_le());
        let page = not_beyond.saturating_sub(1);
        let found = (self.pages.get(page)).map_or(Err(0), |rows| rows.binary_search_by(order));
        found.map(|row| (page, row)).map_err(|row| (page, row))
    }

    pub(super) fn at(&self, (page, row): Place) -> &Row {
        &self.pages[page][row]
    }

    pub(super) fn replace(&mut self, (page, row): Place, new: Row) {
        Rc::make_mut(&mut self.pages[page])[row] = new;
    }

    pub(super) fn insert(&mut self, (page, row): Place, new: Row) {
        if self.pages.is_empty() {
            self.pages.push(Rc::default());
        }
        let rows = Rc::make_mut(&mut self.pages[page]);
        rows.insert(row, new);
        if rows.len() > PAGE_ROWS {
            let upper = rows.split_off(PAGE_ROWS / 2);
            self.pages.insert(page + 1, Rc::new(upper));
        }
    }

    pub(super) fn remove(&mut self, (page, row): Place) {
        Rc::make_mut(&mut self.pages[page]).remove(row);
        if self.pages[page].is_empty() {
            self.pages.remove(page);
        }
    }
}
