//! Telling a module how much of its budget is left, so that it can put work off.

use reprise_types::abi;
use wasmtime::{Caller, Linker};

use super::Host;
use super::guest::Guest;
use crate::price;

pub(super) fn define(linker: &mut Linker<Host>) -> wasmtime::Result<()> {
    const NAME: &str = "budget_left";
    let import = |caller: Caller<'_, Host>| {
        super::serve(caller, NAME, |host, guest| Ok(host.budget_left(guest)))
    };
    linker.func_wrap(abi::IMPORTS, NAME, import).map(drop)
}

impl Host {
    /// Every copy counts the same work, so each gives the same answer. It also fits an `i32`, as `outside` needs.
    pub(super) fn budget_left(&self, guest: &Guest<'_>) -> u32 {
        let left_us = (guest.fuel() + self.withheld_fuel) / price::MICROSECOND;
        left_us.clamp(0, i32::MAX.into()) as u32
    }
}
