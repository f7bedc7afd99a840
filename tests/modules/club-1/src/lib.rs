//! A game whose reducers read their callers' accounts, and whose static data is imported.

mod rules;

type Amount = u16;
