// The changes that the engine makes to QuickJS-ng's `quickjs.c`. Each finds its place by a short piece
// of text, and fails if a new release has moved it. `journal/decisions/typescript-engine.md` says what
// each gains.

/** @typedef {(source: string) => string} Edit */

/** @type {(source: string, text: string, from?: number) => number} */
function find(source, text, from = 0) {
  const place = source.indexOf(text, from);
  if (place < 0) throw new Error(`quickjs.c no longer has ${JSON.stringify(text)}`);
  return place;
}

/** @type {(source: string, old: string, text: string) => string} */
function replace(source, old, text) {
  const start = find(source, old);
  return source.slice(0, start) + text + source.slice(start + old.length);
}

/**
 * Replaces from `first` up to, but not including, the next `next`.
 * @type {(source: string, first: string, next: string, text: string) => string}
 */
function replaceUpTo(source, first, next, text) {
  const start = find(source, first);
  return source.slice(0, start) + text + source.slice(find(source, next, start));
}

/** @type {(source: string, name: string, body: string) => string} */
function replaceBody(source, name, body) {
  const head = new RegExp(`^static [^\\n;(]*\\b${name}\\([^;{]*\\)\\s*\\{`, "m").exec(source);
  if (!head) throw new Error(`quickjs.c no longer defines ${name}`);
  const start = head.index + head[0].length;
  return source.slice(0, start) + body + source.slice(find(source, "\n}\n", start));
}

const CALL_OPCODES = `
        CASE(OP_call0): CASE(OP_call1): CASE(OP_call2): CASE(OP_call3):
            if (b->steps) { pc--; goto hand_over; }
            call_argc = opcode - OP_call0;
            opcode = OP_call;
            goto call;
        CASE(OP_call): CASE(OP_tail_call): CASE(OP_call_constructor):
        CASE(OP_call_method): CASE(OP_tail_call_method):
            if (b->steps && opcode != OP_call_constructor) { pc--; goto hand_over; }
            call_argc = get_u16(pc);
            pc += 2;
        call:
            sf->cur_pc = pc;
            /* leaves */
            activation->call_argc = call_argc;
            goto leave;
`;

// The frame learns where a jump lands, so that a loop which is stopped can be named.
const JUMP_OPCODES = `
        CASE(OP_goto): pc += get_i32(pc); goto landed;
        CASE(OP_goto16): pc += get_i16(pc); goto landed;
        CASE(OP_goto8): pc += get_i8(pc);
        landed:
            sf->cur_pc = pc + 1;
            if (b->steps) goto hand_over;
            BREAK;
`;

const SPREAD_OF_STRING = `
    if (JS_IsString(source)) {
        val = JS_ToObject(ctx, source);
        ret = JS_IsException(val) ? -1 : JS_CopyDataProperties(ctx, target, val, excluded, setprop);
        JS_FreeValue(ctx, val);
        return ret;
    }
`;

const LEAVE_SCOPES = `
    for (int scope = first_scope; scope < s->cur_func->scope_count; scope++)
        close_scopes(s, scope, scope - 1);
`;

const RUN_STEPS = `
    if (b->steps && !throws) {
        opcode = run_steps(b, sf, var_refs, &pc, &sp, &ret_val);
        if (likely(opcode == RAN_TO_RETURN)) goto done;
        throws = opcode == RAN_TO_THROW;
    }
`;

const LEAF_CALL = `
            call_argv = sp - call_argc;
            JSCFunction *leaf = as_leaf(call_argv[-1], call_argc);
            if (leaf && opcode != OP_call_constructor) {
                bool is_method = is_method_call(opcode);
                ret_val = leaf(ctx, is_method ? call_argv[-2] : JS_UNDEFINED, call_argc, call_argv);
                if (unlikely(JS_IsException(ret_val))) goto exception;
                if (is_tail_call(opcode)) goto done;
                sp = replace_operands(ctx, call_argv - 1 - is_method, sp, ret_val);
                BREAK;
            }
`;

/**
 * Moves the interpreter's loop out of `JS_CallInternal`, as `interpreter.c` explains.
 * @type {Edit}
 */
function splitInterpreter(source) {
  const start = source.lastIndexOf("static JSValue JS_CallInternal(");
  const loopStart = find(source, " restart:\n", start);
  const loopEnd = find(
    source,
    "    ret_val = JS_EXCEPTION;\n    /* the local variables",
    loopStart,
  );

  let entry = source.slice(start, loopStart);
  const macros = entry.slice(find(entry, "#ifdef ENABLE_DUMPS"), find(entry, "    if (js_poll_"));
  entry = replace(entry, macros, "    bool throws = false;\n");
  entry = replace(entry, "goto exception;", "{ throws = true; goto restart; }");

  let loop = source.slice(loopStart, loopEnd);
  loop = replaceUpTo(loop, "        CASE(OP_call0):", "        CASE(OP_array_from):", CALL_OPCODES);
  loop = replaceUpTo(loop, "        CASE(OP_goto):", "        CASE(OP_if_true):", JUMP_OPCODES);
  const parameters = /(?<![\w>.])(caller_ctx|func_obj|this_obj|new_target|argc|argv)\b/g;
  loop = loop.replace(parameters, "activation->$1");
  loop = replace(loop, "= p->u.func.home", "= JS_VALUE_GET_OBJ(sf->cur_func)->u.func.home");

  return `${source.slice(0, start)}
#include "interpreter.c"
#include "step_runner.c"
${macros}
static no_inline int run_bytecode(Activation *activation) {
    JSStackFrame *sf = activation->frame;
    JSFunctionBytecode *b = activation->bytecode;
    JSContext *ctx = b->realm;
    JSRuntime *rt = ctx->rt;
    JSValue *var_buf = sf->var_buf, *arg_buf = sf->arg_buf, *sp = activation->sp, ret_val, *pval;
    JSVarRef **var_refs = activation->var_refs;
    uint8_t *pc = activation->pc;
    int opcode, i;
#define stack_buf (var_buf + b->var_count)
    if (activation->throws) goto exception;
${loop}
    opcode = RAN_TO_THROW; goto leave;
 hand_over:
    opcode = RAN_TO_HANDOVER; goto leave;
 done_generator:
    opcode = RAN_TO_YIELD; activation->result = ret_val; goto leave;
 done:
    opcode = RAN_TO_RETURN; activation->result = ret_val;
 leave:
    activation->sp = sp; activation->pc = pc;
    return opcode;
#undef stack_buf
}
${entry} restart:;
    /* steps */
    Activation activation;
    activation.caller_ctx = caller_ctx; activation.func_obj = func_obj;
    activation.this_obj = this_obj; activation.new_target = new_target;
    activation.argc = argc; activation.argv = argv; activation.frame = sf; activation.bytecode = b;
    activation.var_refs = var_refs; activation.sp = sp; activation.pc = pc; activation.throws = throws;
    opcode = run_activation(ctx, &activation);
    sp = activation.sp; pc = activation.pc; ret_val = activation.result;
    if (opcode == RAN_TO_RETURN) goto done;
    if (opcode == RAN_TO_YIELD) goto done_generator;
    if (opcode == RAN_TO_HANDOVER) { throws = false; goto restart; }
${source.slice(loopEnd)}`;
}

/** @type {Record<string, Edit>} */
export const EDITS = {
  // WebAssembly has no computed goto.
  dispatch: (source) => replace(source, "#define DIRECT_DISPATCH  1", "#define DIRECT_DISPATCH  0"),

  heap: (source) =>
    replaceUpTo(
      source,
      "void *js_calloc_rt(JSRuntime *rt, size_t count, size_t size)\n{",
      "/**\n * This used to be",
      '#include "heap.c"\n',
    ),

  // Stack traces name the line of the source, and not that of the bundle.
  positions: (source) =>
    replaceUpTo(
      replace(
        source,
        "static int find_line_num(",
        "static void print_position(DynBuf *, JSAtom, int, int);\nstatic int find_line_num(",
      ),
      "                atom_str = b->filename ? JS_AtomToCString(ctx, b->filename) : NULL;\n                dbuf_printf",
      "            } else if (b) {",
      "                print_position(&dbuf, b->filename, line_num1, col_num1);\n",
    ),

  // QuickJS notes the lines only of what can throw, but any loop can run out of budget.
  statements(source) {
    const start = "    /* specific label handling */";
    return replace(source, start, `    emit_source_loc(s);\n${start}`);
  },

  // Where QuickJS departs from the standard. `tests/tests/language.test.ts` shows each.
  corrections(source) {
    // Of a negative bigint and a negative number, the one of the greater size is the lesser.
    const compared = replaceUpTo(
      source,
      "            if (f < e)\n",
      "        } else {",
      "return (f < e) == a_sign ? 1 : -1;\n",
    );
    // Spreading a string into an object gives its characters.
    const test = "    if (JS_VALUE_GET_TAG(source) != JS_TAG_OBJECT)\n        return 0;";
    const spread = replace(compared, test, SPREAD_OF_STRING + test);
    // To a typed array, "NaN" is an index and not a name.
    const infinity = "        if (!is_num(c)) {\n            if (!(c =='I'";
    const indexed = replace(spread, infinity, infinity.replace("(c))", "(c) && c != 'N')"));
    // A search of an `Int8Array` compares bytes, whatever their signs.
    const sought = "uint16_t v;\n        scan8:";
    return replace(indexed, sought, sought.replace("16", "8"));
  },

  // Each turn of a `for` has its own variables. QuickJS's `continue` jumps past the place that sees to it.
  turns(source) {
    const body = "            pos_body = s->cur_func->byte_code.size;\n";
    const labelled = replace(source, body, `break_entry.label_cont = new_label(s);\n${body}`);
    const end = "            /* close the closures before the next iteration */\n";
    return replace(labelled, end, `emit_label(s, break_entry.label_cont);\n${end}`);
  },

  // An exception leaves the blocks within a `try` too. Otherwise the closures that were made there would
  // share their variables with the next run of those blocks.
  unwinding(source) {
    const start = "            int label_catch, label_catch2, label_finally, label_end;\n";
    const end = "            emit_label(s, label_finally);\n";
    const from = find(source, start);
    const statement = source.slice(from, find(source, end, from));
    const edited = statement.replace(/emit_label\(s, label_catch2?\);/g, `$&${LEAVE_SCOPES}`);
    return replace(source, statement, `int first_scope = s->cur_func->scope_count;\n${edited}`);
  },

  // So does a `return`, since the `finally` that it runs may carry on with the function.
  returning(source) {
    const place = '                /* execute the "finally" block */\n';
    return replace(
      source,
      place,
      `close_scopes(s, s->cur_func->scope_level, top->scope_level);\n${place}`,
    );
  },

  // A function has its steps, and the place among them of the step for each instruction.
  interpreter: (source) =>
    replace(
      splitInterpreter(source),
      "} JSFunctionBytecode;",
      "struct Step *steps; uint16_t *step_places; } JSFunctionBytecode;",
    ),

  steps: (source) => replace(source, "/* steps */", RUN_STEPS),

  references(source) {
    const count = "#define JS_REF_COUNT(p) (js_rc(p)->ref_count)\n";
    const bodies = {
      js_dup: "if (JS_VALUE_HAS_REF_COUNT(v)) retain(JS_VALUE_GET_PTR(v)); return v;",
      js_dup_shape: "retain(sh); return sh;",
      js_free_shape: "if (unlikely(release(sh))) js_free_shape0(rt, sh);",
    };
    let edited = replace(source, count, `${count}#include "references.c"\n`);
    for (const [name, body] of Object.entries(bodies)) edited = replaceBody(edited, name, body);
    const free = " {\n            js_free_value_rt(rt, v);";
    return replace(edited, `if (--JS_REF_COUNT(p) <= 0)${free}`, `if (release(p))${free}`);
  },

  leaves: (source) => replace(source, "/* leaves */", LEAF_CALL),

  // Reference counts free most objects at once, and the reset after a call frees the cycles. So the
  // collector never runs, and needs no list of objects.
  collector: (source) =>
    replace(
      replaceBody(source, "js_trigger_gc", ""),
      "list_add_tail(&h->link, &rt->gc_obj_list);",
      "init_list_head(&h->link);",
    ),

  // Most objects that die are rows, which hold no other object and so need no queue.
  rows(source) {
    const head = "static void js_free_value_rt(JSRuntime *rt, JSValue v)\n{";
    const shortcut = "if (JS_IsObject(v) && free_flat_object(rt, JS_VALUE_GET_OBJ(v))) return;";
    return replace(source, head, `#include "flat_objects.c"\n${head}\n${shortcut}`);
  },

  // The sandbox stops a call that runs too long.
  interrupts: (source) => replaceBody(source, "js_poll_interrupts", "return 0;"),

  // Every column of 64 bits is a bigint, and most are small enough to be compared as integers.
  comparisons(source) {
    const start = find(source, "#define OP_CMP(");
    const test = "JS_VALUE_IS_BOTH_INT(op1, op2)";
    const rest = replace(source.slice(start), test, `${test} || are_short_bigints(op1, op2)`);
    return source.slice(0, start) + rest;
  },
};
