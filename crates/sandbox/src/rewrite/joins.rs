//! Weighs the values that a compiler makes where a function's paths join.
//!
//! Paths join at the end of an `if` or of a `block` that is branched to, and at the start of a `loop`
//! that is. A local that is set inside, and may be read from there on, becomes a new value there, and
//! each of those may get a slot of its own.

use wasmparser::{FunctionBody, Operator};

use crate::LoadError;

/// The fuel and the runtime's deadline, which become new values at every join.
const JOIN_BYTES: u64 = 16;

/// What matters here of an instruction. A `usize` is a place among the function's [`Block`]s.
enum Step {
    Read(u32),
    Set(u32),
    Begin(usize),
    Else(usize),
    End(usize),
    MayBranch(usize),
    /// What follows is not reached from here.
    Stop,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    If,
    Loop,
}

struct Block {
    kind: Kind,
    /// The nearest loop that it is inside.
    outer_loop: Option<usize>,
    is_join: bool,
    /// The locals that are set inside it.
    set: Locals,
    /// Those that may be read, before they are set, after a branch to it.
    live: Locals,
    /// The same for the way that an `if` goes when its condition is false.
    live_otherwise: Locals,
}

/// A bit for each local.
#[derive(Clone)]
struct Locals(Vec<u64>);

/// `slots` has the size of a slot for each of the function's locals. The function must be valid.
pub(super) fn weigh(body: &FunctionBody<'_>, slots: &[u64]) -> Result<u64, LoadError> {
    let none = Locals(vec![0; slots.len().div_ceil(64)]);
    let (steps, mut blocks) = outline(body, &none)?;
    // The first pass finds what each loop reads before it goes round, and the second is then exact
    // or errs on the heavy side.
    for _ in 0..2 {
        find_live(&steps, &mut blocks, none.clone());
    }

    let weigh_join = |block: &Block| {
        let is_new = |&(local, _): &(u32, _)| block.set.has(local) && block.live.has(local);
        let new = (0..).zip(slots).filter(is_new);
        JOIN_BYTES + new.map(|(_, bytes)| bytes).sum::<u64>()
    };
    Ok(blocks.iter().filter(|it| it.is_join).map(weigh_join).sum())
}

/// The function's steps, and its blocks, of which it is itself the first.
fn outline(body: &FunctionBody<'_>, none: &Locals) -> Result<(Vec<Step>, Vec<Block>), LoadError> {
    let new_block = |kind, outer_loop| Block {
        kind,
        outer_loop,
        is_join: kind == Kind::If,
        set: none.clone(),
        live: none.clone(),
        live_otherwise: none.clone(),
    };
    let (mut steps, mut blocks) = (Vec::new(), vec![new_block(Kind::Plain, None)]);
    let mut open = vec![0];
    for operator in body.get_operators_reader()? {
        let (operator, inner) = (operator?, open[open.len() - 1]);
        for depth in targets(&operator)? {
            let target = open[open.len() - 1 - depth as usize];
            blocks[target].is_join = true;
            steps.push(Step::MayBranch(target));
        }
        if let Some(kind) = kind_begun(&operator) {
            let is_in_loop = blocks[inner].kind == Kind::Loop;
            let outer_loop = is_in_loop.then_some(inner).or(blocks[inner].outer_loop);
            open.push(blocks.len());
            steps.push(Step::Begin(blocks.len()));
            blocks.push(new_block(kind, outer_loop));
        }

        match operator {
            Operator::LocalGet { local_index } => steps.push(Step::Read(local_index)),
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                blocks[inner].set.put(local_index, true);
                steps.push(Step::Set(local_index));
            }
            Operator::Else => steps.push(Step::Else(inner)),
            Operator::End => {
                open.pop();
                let set = blocks[inner].set.clone();
                open.last().inspect(|&&outer| blocks[outer].set.add(&set));
                steps.push(Step::End(inner));
            }
            Operator::Br { .. }
            | Operator::BrTable { .. }
            | Operator::Return
            | Operator::Unreachable => steps.push(Step::Stop),
            _ => {}
        }
    }
    Ok((steps, blocks))
}

fn kind_begun(operator: &Operator<'_>) -> Option<Kind> {
    match operator {
        Operator::Block { .. } => Some(Kind::Plain),
        Operator::If { .. } => Some(Kind::If),
        Operator::Loop { .. } => Some(Kind::Loop),
        _ => None,
    }
}

fn targets(operator: &Operator<'_>) -> Result<Vec<u32>, LoadError> {
    Ok(match operator {
        Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => {
            vec![*relative_depth]
        }
        Operator::BrTable { targets } => {
            let all = targets.targets().chain([Ok(targets.default())]);
            all.collect::<Result<_, _>>()?
        }
        _ => Vec::new(),
    })
}

/// Goes through the function backwards, with the locals that may be read from each step on.
fn find_live(steps: &[Step], blocks: &mut [Block], mut live: Locals) {
    for step in steps.iter().rev() {
        match *step {
            Step::Read(local) => live.put(local, true),
            Step::Set(local) => live.put(local, false),
            Step::Stop => live.0.fill(0),
            Step::MayBranch(block) => live.add(&blocks[block].live),
            Step::End(block) if blocks[block].kind == Kind::Loop => {
                let outer = blocks[block].outer_loop.map(|it| blocks[it].live.clone());
                outer.inspect(|outer| blocks[block].live.add(outer));
            }
            Step::End(block) => {
                blocks[block].live.clone_from(&live);
                blocks[block].live_otherwise.clone_from(&live);
            }
            Step::Else(block) => std::mem::swap(&mut live, &mut blocks[block].live_otherwise),
            Step::Begin(block) => match blocks[block].kind {
                Kind::Plain => {}
                Kind::If => live.add(&blocks[block].live_otherwise),
                Kind::Loop => blocks[block].live.clone_from(&live),
            },
        }
    }
}

impl Locals {
    fn has(&self, local: u32) -> bool {
        self.0[local as usize / 64] >> (local % 64) & 1 == 1
    }

    fn put(&mut self, local: u32, is_in: bool) {
        let (word, bit) = (&mut self.0[local as usize / 64], local % 64);
        *word = *word & !(1 << bit) | u64::from(is_in) << bit;
    }

    fn add(&mut self, others: &Self) {
        (self.0.iter_mut().zip(&others.0)).for_each(|(word, other)| *word |= other);
    }
}
