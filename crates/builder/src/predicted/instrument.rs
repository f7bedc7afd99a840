//! Makes a module fit to run in a browser, where nothing else would put its memory back or stop a loop.
//!
//! The sandbox's own pass keeps its counts in a second memory, which not every browser has. This one moves the
//! module's memory up by a page, and uses that page for a card for each 4 KiB, which is set when they are written.
//! Each function call and each turn of a loop takes one from a global. `sdk/typescript/src/prediction/program.ts` is
//! the other half.

use anyhow::{Result, bail, ensure};
use reprise_types::abi;
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, CustomSection, DataSection, ExportKind, ExportSection,
    GlobalSection, GlobalType, InstructionSink, MemArg, MemoryType, Module, ValType,
};
use wasmparser::{DataKind, ExternalKind, Operator, Parser, Payload, TypeRef};

/// The custom section that tells a client which form of this pass a module has been through.
const FORMAT_SECTION: &str = "reprise_predicted";
const FORMAT: u8 = 1;
/// Where the module's address 0 is.
const BASE: i32 = 1 << 16;
const CARD_SHIFT: i32 = 12;
/// What one page of cards covers.
const MAX_PAGES: u64 = 1 << CARD_SHIFT;
/// The locals that are added to each function. The first three hold an address, a value and a length.
const SCRATCH: [ValType; 6] = [
    ValType::I32,
    ValType::I32,
    ValType::I32,
    ValType::I64,
    ValType::F32,
    ValType::F64,
];

type Reencoded<T = ()> = Result<T, Error<&'static str>>;

#[derive(Default)]
struct Pass {
    /// For each of the module's own functions that has yet to be rewritten, last first.
    parameter_counts: Vec<u32>,
    /// Whether each of the module's globals can change. The count of steps comes after them.
    are_mutable: Vec<bool>,
}

pub(super) fn instrument(wasm: &[u8]) -> Result<Vec<u8>> {
    let (mut pass, mut module) = (Pass::survey(wasm)?, Module::new());
    if let Err(problem) = pass.parse_core_module(&mut module, Parser::new(0), wasm) {
        bail!("{problem}");
    }
    let (name, data) = (FORMAT_SECTION.into(), [FORMAT][..].into());
    module.section(&CustomSection { name, data });
    Ok(module.finish())
}

impl Pass {
    fn survey(wasm: &[u8]) -> Result<Self> {
        let (mut pass, mut types) = (Self::default(), Vec::new());
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::TypeSection(section) => {
                    for ty in section.into_iter_err_on_gc_types() {
                        types.push(ty?.params().len() as u32);
                    }
                }
                Payload::ImportSection(section) => {
                    for import in section.into_imports() {
                        ensure!(
                            matches!(import?.ty, TypeRef::Func(_)),
                            "it may import only functions"
                        );
                    }
                }
                Payload::FunctionSection(section) => {
                    for ty in section {
                        pass.parameter_counts.extend(types.get(ty? as usize));
                    }
                }
                Payload::GlobalSection(section) => {
                    for global in section {
                        pass.are_mutable.push(global?.ty.mutable);
                    }
                }
                _ => {}
            }
        }
        ensure!(!pass.are_mutable.is_empty(), "it has no stack pointer");
        pass.parameter_counts.reverse();
        Ok(pass)
    }

    fn steps(&self) -> u32 {
        self.are_mutable.len() as u32
    }

    fn count_step(&self, code: &mut InstructionSink<'_>) {
        let steps = self.steps();
        code.global_get(steps).i32_const(1).i32_sub();
        code.global_set(steps).global_get(steps);
        trap_if_negative(code);
    }
}

impl Reencode for Pass {
    type Error = &'static str;

    fn mem_arg(&mut self, argument: wasmparser::MemArg) -> Reencoded<MemArg> {
        let mut moved = utils::mem_arg(self, argument)?;
        moved.offset = (moved.offset + BASE as u64).min(u32::MAX.into());
        Ok(moved)
    }

    fn memory_type(&mut self, ty: wasmparser::MemoryType) -> Reencoded<MemoryType> {
        if ty.initial >= MAX_PAGES {
            return Err(Error::UserError("it starts with 256 MiB of memory or more"));
        }
        Ok(MemoryType {
            minimum: ty.initial + 1,
            maximum: Some(MAX_PAGES),
            ..utils::memory_type(self, ty)
        })
    }

    fn parse_data(&mut self, out: &mut DataSection, data: wasmparser::Data<'_>) -> Reencoded {
        let DataKind::Active { offset_expr, .. } = data.kind else {
            return Err(Error::UserError("it has a passive segment"));
        };
        let Operator::I32Const { value } = offset_expr.get_operators_reader().read()? else {
            return Err(Error::UserError("it has data at no fixed address"));
        };
        let address = ConstExpr::i32_const(value.wrapping_add(BASE));
        out.active(0, &address, data.data.iter().copied());
        Ok(())
    }

    fn parse_global_section(
        &mut self,
        out: &mut GlobalSection,
        section: wasmparser::GlobalSectionReader<'_>,
    ) -> Reencoded {
        utils::parse_global_section(self, out, section)?;
        let ty = GlobalType {
            val_type: ValType::I32,
            mutable: true,
            shared: false,
        };
        out.global(ty, &ConstExpr::i32_const(0));
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        out: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Reencoded {
        for export in section {
            let wasmparser::Export { name, kind, index } = export?;
            if kind == ExternalKind::Func
                && [abi::PREPARE, abi::DESCRIBE, abi::CALL].contains(&name)
            {
                out.export(name, ExportKind::Func, index);
            }
        }
        out.export("memory", ExportKind::Memory, 0);
        out.export("steps", ExportKind::Global, self.steps());
        for (global, _) in (0..).zip(&self.are_mutable).filter(|it| *it.1) {
            out.export(&format!("global {global}"), ExportKind::Global, global);
        }
        Ok(())
    }

    /// Names and lines would tell of code that has been left out.
    fn parse_custom_section(
        &mut self,
        out: &mut Module,
        section: wasmparser::CustomSectionReader<'_>,
    ) -> Reencoded {
        if section.name() == abi::SCRIPT_SECTION {
            out.section(&self.custom_section(section)?);
        }
        Ok(())
    }

    fn parse_function_body(
        &mut self,
        out: &mut CodeSection,
        body: wasmparser::FunctionBody<'_>,
    ) -> Reencoded {
        let mut locals = Vec::new();
        for group in body.get_locals_reader()? {
            let (count, ty) = group?;
            locals.push((count, self.val_type(ty)?));
        }
        let parameters = self.parameter_counts.pop().unwrap_or_default();
        let scratch = parameters + locals.iter().map(|it| it.0).sum::<u32>();
        locals.extend(SCRATCH.map(|ty| (1, ty)));
        let mut function = wasm_encoder::Function::new(locals);
        self.count_step(&mut function.instructions());

        for operator in body.get_operators_reader()? {
            let operator = operator?;
            if let Some((offset, value)) = stored(&operator) {
                mark_store(
                    &mut function.instructions(),
                    scratch,
                    offset,
                    scratch + value,
                );
            }
            let code = &mut function.instructions();
            match operator {
                Operator::MemoryCopy { .. } => move_bulk_write(code, scratch, BASE),
                Operator::MemoryFill { .. } => move_bulk_write(code, scratch, 0),
                _ => {}
            }
            function.instruction(&self.instruction(operator.clone())?);
            let code = &mut function.instructions();
            match operator {
                Operator::Loop { .. } => self.count_step(code),
                // A world never tells a module that its memory could not grow.
                Operator::MemorySize { .. } | Operator::MemoryGrow { .. } => {
                    trap_if_negative(code.i32_const(1).i32_sub().local_tee(scratch));
                    code.local_get(scratch);
                }
                _ => {}
            }
        }
        out.function(&function);
        Ok(())
    }
}

fn trap_if_negative(code: &mut InstructionSink<'_>) {
    code.i32_const(0).i32_lt_s();
    code.if_(BlockType::Empty).unreachable().end();
}

/// A store's offset, and the place in [`SCRATCH`] for its value.
fn stored(operator: &Operator<'_>) -> Option<(u64, u32)> {
    use Operator::*;
    match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            Some((memarg.offset, 1))
        }
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => Some((memarg.offset, 3)),
        F32Store { memarg } => Some((memarg.offset, 4)),
        F64Store { memarg } => Some((memarg.offset, 5)),
        _ => None,
    }
}

/// Comes before a store, and leaves its operands as they were.
fn mark_store(code: &mut InstructionSink<'_>, address: u32, offset: u64, value: u32) {
    code.local_set(value).local_tee(address);
    code.local_get(address).i32_const(offset as i32).i32_add();
    card_of(code).i32_const(1).i32_store8(MemArg {
        offset: 0,
        align: 0,
        memory_index: 0,
    });
    code.local_get(value);
}

/// Comes before `memory.copy`, whose second operand is moved too, or `memory.fill`.
fn move_bulk_write(code: &mut InstructionSink<'_>, address: u32, second_moved_by: i32) {
    let (second, length) = (address + 1, address + 2);
    code.local_set(length).local_set(second).local_set(address);

    card_of(code.local_get(address)).i32_const(1);
    card_of(code.local_get(address).local_get(length).i32_add());
    card_of(code.local_get(address)).i32_sub();
    code.i32_const(1).i32_add().memory_fill(0);

    code.local_get(address).i32_const(BASE).i32_add();
    code.local_get(second).i32_const(second_moved_by).i32_add();
    code.local_get(length);
}

/// An address that is beyond all memory gets some card too, and never a part of the module's own memory.
fn card_of<'a, 'b>(code: &'a mut InstructionSink<'b>) -> &'a mut InstructionSink<'b> {
    code.i32_const(CARD_SHIFT)
        .i32_shr_u()
        .i32_const(BASE - 1)
        .i32_and()
}
