// Tells the host where a call was when it was stopped. That may have been in the middle of anything, so
// this allocates nothing and runs no script. `BACKTRACE` in `crates/types/src/abi.rs` has the format.

enum { MAX_FRAMES_READ = 64, BACKTRACE_BYTES = 8 << 10, MAX_NAME_BYTES = 200 };

static char *append_part(char *out, const void *text, size_t length, char separator) {
    length = min_uint32(length, MAX_NAME_BYTES);
    memcpy(out, text, length);
    out[length] = separator;
    return out + length + 1;
}

static char *append_function_name(char *out, JSObject *function) {
    JSProperty *property;
    JSShapeProperty *found = find_own_property(&property, function, JS_ATOM_name);
    bool is_text = found && !(found->flags & JS_PROP_TMASK) &&
                   JS_VALUE_GET_TAG(property->u.value) == JS_TAG_STRING;
    JSString *name = is_text ? JS_VALUE_GET_STRING(property->u.value) : NULL;
    return name && !name->is_wide_char ? append_part(out, str8(name), name->len, '\t')
                                       : append_part(out, "", 0, '\t');
}

static no_inline void give_backtrace(void) {
    static char text[BACKTRACE_BYTES];
    char *out = text, digits[16];
    JSStackFrame *frame = context->rt->current_stack_frame;
    for (int read = 0; frame && read < MAX_FRAMES_READ; frame = frame->prev_frame, read++) {
        JSFunctionBytecode *code = JS_GetFunctionBytecode(frame->cur_func);
        if (!code || text + sizeof text - out < 3 * MAX_NAME_BYTES)
            continue;
        uint32_t place = frame->cur_pc > code->byte_code_buf ? frame->cur_pc - code->byte_code_buf - 1 : 0;
        int column, line = find_line_num(context, code, place, &column);
        const Mapping *found = find_mapping(code->filename, line, column);
        if (!found)
            continue;
        const char *file = source_map.names + found->name;
        out = append_function_name(out, JS_VALUE_GET_OBJ(frame->cur_func));
        out = append_part(out, file, strlen(file), '\t');
        out = append_part(out, digits, u32toa(digits, found->source_line), '\n');
    }
    host_finish(FINISH_VALUE, text, out - text);
}
