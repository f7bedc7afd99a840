//! The sandbox through its public interface, with modules written in the WebAssembly text format.

mod backtraces;
mod budgets;
mod game;
mod imports;
mod interpreters;
mod interrupts;
mod loading;
mod reset;
mod resources;
mod runaways;
mod spares;
