// Converts between packed values and JavaScript's. `crates/types/src/packing.rs` has the format, and
// the values are the same as the TypeScript client's.

// In the order of `KINDS` in `src/types.ts`.
typedef enum {
    KIND_BOOL, KIND_U8, KIND_U16, KIND_U32, KIND_U64, KIND_I8, KIND_I16, KIND_I32, KIND_I64,
    KIND_F32, KIND_F64, KIND_STRING, KIND_BYTES, KIND_IDENTITY, KIND_TIMESTAMP, KIND_DURATION,
    KIND_OPTION, KIND_LIST, KIND_STRUCT, KIND_ENUM, KIND_UNION,
} Kind;

typedef struct Type {
    Kind kind;
    // The fields, the variants, or the one type that an option or a list holds.
    uint32_t count;
    struct Type *parts;
    // As a field or a variant, what it is called.
    JSAtom name;
    // For a struct, the shape of an object that has just its fields, in order.
    JSShape *shape;
    // Whether it is a table's auto-increment column, which a row may leave out.
    bool is_auto;
    // The SDK's object for this type.
    JSValue declaration;
} Type;

enum { IDENTITY_BYTES = 16, IDENTITY_DIGITS = 32 };

static const uint64_t SIGN_BIT = 1ull << 63;
static const uint64_t EACH_BYTE = 0x0101010101010101;

static JSAtom tag_atom;

static uint32_t length_of(JSValueConst list) {
    int64_t length = 0;
    JS_GetLength(context, list, &length);
    return length;
}

static int32_t integer_at(JSValueConst list, uint32_t place) {
    return JS_VALUE_GET_INT(JS_GetPropertyUint32(context, list, place));
}

// An object literal gets its shape one field at a time. Keeping an object of each of those shapes
// saves every call from making them again.
static JSShape *keep_shapes(const Type *type) {
    JSValue object;
    for (uint32_t count = 0; count <= type->count; count++) {
        object = JS_NewObject(context);
        for (uint32_t i = 0; i < count; i++)
            JS_DefinePropertyValue(context, object, type->parts[i].name, JS_NULL, JS_PROP_C_W_E);
    }
    return JS_VALUE_GET_OBJ(object)->shape;
}

// The SDK has checked the declaration.
static void read_type(Type *type, JSValueConst declaration) {
    JSValue parts = JS_GetPropertyStr(context, declaration, "parts");
    JSValue names = JS_GetPropertyStr(context, declaration, "names");
    type->declaration = js_dup(declaration);
    type->kind = JS_VALUE_GET_INT(JS_GetPropertyStr(context, declaration, "code"));
    type->count = length_of(parts);
    type->parts = calloc(type->count, sizeof(Type));
    for (uint32_t i = 0; i < type->count; i++) {
        read_type(&type->parts[i], JS_GetPropertyUint32(context, parts, i));
        if (type->kind >= KIND_STRUCT)
            type->parts[i].name = JS_ValueToAtom(context, JS_GetPropertyUint32(context, names, i));
    }
    if (type->kind == KIND_STRUCT)
        type->shape = keep_shapes(type);
}

// The size of every packed value of the type, or 0 if they differ.
static uint32_t fixed_bytes(const Type *type) {
    static const uint8_t sizes[] = {1, 1, 2, 4, 8, 1, 2, 4, 8, 4, 8, 0, 0, 16, 8, 8, 0, 0, 0, 1, 0};
    return sizes[type->kind];
}

// ---- Reading. The host has checked whatever it gives. ----

static inline const uint8_t *take(uint32_t count) {
    call.input += count;
    return call.input - count;
}

static inline uint32_t take_u32(void) { return bswap32(get_u32(take(4))); }
static inline uint64_t take_u64(void) { return __builtin_bswap64(get_u64(take(8))); }

static uint32_t take_length(void) {
    uint32_t length = 0, byte, shift = 0;
    do {
        byte = *take(1);
        length |= (byte & 0x7f) << shift;
        shift += 7;
    } while (byte > 0x7f);
    return length;
}

// Turns eight bytes that each hold 0 to 15 into their lower-case hexadecimal digits.
static inline uint64_t to_digits(uint64_t nibbles) {
    uint64_t is_letter = (nibbles + 6 * EACH_BYTE) >> 4 & EACH_BYTE;
    return nibbles + '0' * EACH_BYTE + is_letter * ('a' - '0' - 10);
}

static JSValue new_identity(const uint8_t *packed) {
    JSString *text = js_alloc_string(context, IDENTITY_DIGITS, 0);
    uint8_t *digits = str8(text);
    for (int i = 0; i < IDENTITY_BYTES; i += 4) {
        uint64_t spread = get_u32(packed + i);
        spread = (spread | spread << 16) & 0x0000ffff0000ffff;
        spread = (spread | spread << 8) & 0x00ff00ff00ff00ff;
        put_u64(digits + 2 * i, to_digits((spread >> 4 | spread << 8) & 0x0f * EACH_BYTE));
    }
    digits[IDENTITY_DIGITS] = 0;
    return JS_MKPTR(JS_TAG_STRING, text);
}

static JSValue unpack(const Type *type);

// The commonest kinds are read here, with no call.
static inline JSValue unpack_field(const Type *type) {
    if (type->kind == KIND_U32)
        return js_uint32(take_u32());
    if (type->kind == KIND_I64 || type->kind == KIND_U64) {
        bool is_signed = type->kind == KIND_I64;
        int64_t number = take_u64() ^ (is_signed ? SIGN_BIT : 0);
        if (number >= 0 && number <= INT32_MAX)
            return __JS_NewShortBigInt(context, number);
        return is_signed ? JS_NewBigInt64(context, number) : JS_NewBigUint64(context, number);
    }
    return unpack(type);
}

static JSValue unpack_struct(const Type *type) {
    JSObject *object = new_object(type->shape, type->shape->prop_size);
    JSProperty *property = object->prop;
    for (const Type *part = type->parts, *end = part + type->count; part < end; part++)
        property++->u.value = unpack_field(part);
    return JS_MKPTR(JS_TAG_OBJECT, object);
}

static no_inline JSValue unpack_list(const Type *item) {
    uint32_t count = take_length();
    JSValue *items = malloc(count * sizeof(JSValue));
    for (uint32_t i = 0; i < count; i++)
        items[i] = unpack(item);
    JSValue list = JS_NewArrayFrom(context, count, items);
    free(items);
    return list;
}

static inline bool is_unit(const Type *type) {
    return type->kind == KIND_STRUCT && type->count == 0;
}

static no_inline JSValue unpack_union(const Type *variant) {
    JSValue object = JS_NewObject(context);
    JS_DefinePropertyValue(context, object, tag_atom, JS_AtomToString(context, variant->name),
                           JS_PROP_C_W_E);
    if (!is_unit(variant))
        JS_DefinePropertyValue(context, object, JS_ATOM_value, unpack(variant), JS_PROP_C_W_E);
    return object;
}

static no_inline JSValue unpack(const Type *type) {
    uint32_t length;
    switch (type->kind) {
    case KIND_BOOL: return js_bool(*take(1));
    case KIND_U8: return js_int32(*take(1));
    case KIND_U16: return js_int32(bswap16(get_u16(take(2))));
    case KIND_U32: return js_uint32(take_u32());
    case KIND_I8: return js_int32(*take(1) + INT8_MIN);
    case KIND_I16: return js_int32(bswap16(get_u16(take(2))) + INT16_MIN);
    case KIND_I32: return js_int32(take_u32() ^ 1u << 31);
    case KIND_U64:
    case KIND_DURATION: return JS_NewBigUint64(context, take_u64());
    case KIND_I64:
    case KIND_TIMESTAMP: return JS_NewBigInt64(context, take_u64() ^ SIGN_BIT);
    case KIND_F32: return js_float64((union { uint32_t bits; float number; }){take_u32()}.number);
    case KIND_F64: return js_float64(uint64_as_float64(take_u64()));
    case KIND_STRING:
        length = take_length();
        return JS_NewStringLen(context, (const char *)take(length), length);
    case KIND_BYTES:
        length = take_length();
        return JS_NewUint8ArrayCopy(context, take(length), length);
    case KIND_IDENTITY: return new_identity(take(IDENTITY_BYTES));
    case KIND_OPTION: return *take(1) ? unpack(type->parts) : JS_NULL;
    case KIND_LIST: return unpack_list(type->parts);
    case KIND_STRUCT: return unpack_struct(type);
    case KIND_ENUM: return JS_AtomToString(context, type->parts[*take(1)].name);
    case KIND_UNION: return unpack_union(&type->parts[*take(1)]);
    }
    __builtin_unreachable();
}

static inline JSValue unpack_row(const Type *type, const uint8_t *row) {
    call.input = row;
    return unpack_struct(type);
}

static void skip(const Type *type) {
    switch (type->kind) {
    case KIND_STRING:
    case KIND_BYTES: take(take_length()); break;
    case KIND_OPTION:
    case KIND_LIST:
        for (uint32_t count = take_length(); count > 0; count--)
            skip(type->parts);
        break;
    case KIND_STRUCT:
        for (uint32_t i = 0; i < type->count; i++)
            skip(&type->parts[i]);
        break;
    case KIND_UNION: skip(&type->parts[*take(1)]); break;
    default: take(fixed_bytes(type));
    }
}

// ---- Writing. Each function returns false if the value does not fit, or a getter has thrown. ----

// The value that did not fit, and the way to it from the outside, innermost step first. `path` is
// undefined unless there is one.
static struct {
    const Type *type;
    JSValue value, path;
} misfit = {.path = JS_UNDEFINED};

static no_inline bool reject(const Type *type, JSValueConst value) {
    misfit.type = type;
    misfit.value = js_dup(value);
    misfit.path = JS_NewArray(context);
    return false;
}

// Adds a field's name or an item's place to the way to the misfit.
static no_inline bool reject_within(JSValue step) {
    if (!JS_IsUndefined(misfit.path))
        JS_DefinePropertyValueUint32(context, misfit.path, length_of(misfit.path), step,
                                     JS_PROP_C_W_E);
    return false;
}

// Throws the error for a value that could not be packed. `owner` names what it was meant for.
static no_inline JSValue throw_misfit(JSValueConst owner) {
    if (JS_IsUndefined(misfit.path))
        return JS_EXCEPTION;
    JSValue arguments[] = {owner, misfit.path, misfit.type->declaration, misfit.value};
    misfit.path = JS_UNDEFINED;
    return JS_Call(context, sdk.misfit, JS_UNDEFINED, countof(arguments), arguments);
}

static no_inline void enlarge_output(uint32_t more) {
    uint32_t capacity = max_uint32(call.output.capacity * 2, call.output.length + more);
    uint8_t *old = call.output.bytes;
    call.output.bytes = memcpy(malloc(capacity), old, call.output.length);
    call.output.capacity = capacity;
    if (old != usual_output)
        free(old);
}

static inline uint8_t *append(uint32_t count) {
    if (unlikely(call.output.capacity - call.output.length < count))
        enlarge_output(count);
    call.output.length += count;
    return call.output.bytes + call.output.length - count;
}

typedef struct {
    uint8_t *bytes;
    uint32_t length;
} Span;

// Takes off what has been appended since `start`. It stays readable until the next `append`.
static inline Span take_output(uint32_t start) {
    Span span = {call.output.bytes + start, call.output.length - start};
    call.output.length = start;
    return span;
}

static inline void append_u32(uint32_t number) { put_u32(append(4), bswap32(number)); }
static inline void append_u64(uint64_t number) { put_u64(append(8), __builtin_bswap64(number)); }

static void append_length(uint32_t length) {
    for (; length > 0x7f; length >>= 7)
        *append(1) = length | 0x80;
    *append(1) = length;
}

static void write_big_endian(uint8_t *out, uint32_t size, uint64_t number) {
    for (; size > 0; number >>= 8)
        out[--size] = number;
}

// In a key, text and bytes are escaped and terminated so that they sort. Elsewhere they follow their length.
static void append_bytes(const uint8_t *bytes, uint32_t length, bool is_key) {
    if (!is_key) {
        append_length(length);
        memcpy(append(length), bytes, length);
        return;
    }
    for (uint32_t i = 0; i < length; i++) {
        *append(1) = bytes[i];
        if (bytes[i] == 0)
            *append(1) = 0xff;
    }
    put_u16(append(2), 0);
}

// Whether the value is a number that is whole and exact.
static bool to_safe_integer(JSValueConst value, int64_t *out) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_INT) {
        *out = JS_VALUE_GET_INT(value);
        return true;
    }
    if (!JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(value)))
        return false;
    double number = JS_VALUE_GET_FLOAT64(value);
    if (!(fabs(number) <= MAX_SAFE_INTEGER))
        return false;
    *out = number;
    return *out == number;
}

static bool pack_small_integer(const Type *type, JSValueConst value, int64_t least) {
    uint32_t size = fixed_bytes(type);
    int64_t number;
    if (!to_safe_integer(value, &number) || (uint64_t)(number - least) >> (8 * size) != 0)
        return reject(type, value);
    write_big_endian(append(size), size, number - least);
    return true;
}

static bool pack_large_integer(const Type *type, JSValueConst value, bool is_signed) {
    int64_t number;
    bool is_above_signed = false;
    if (JS_VALUE_GET_TAG(value) == JS_TAG_SHORT_BIG_INT) {
        number = JS_VALUE_GET_SHORT_BIG_INT(value);
    } else if (JS_VALUE_GET_TAG(value) == JS_TAG_BIG_INT) {
        // A bigint is in two's complement, in as few limbs of 32 bits as hold it.
        const JSBigInt *big = JS_VALUE_GET_PTR(value);
        is_above_signed = big->len == 3 && big->tab[2] == 0;
        if (big->len > 2 && !is_above_signed)
            return reject(type, value);
        number = big->len == 1 ? (int32_t)big->tab[0] : (int64_t)get_u64((const uint8_t *)big->tab);
    } else if (!to_safe_integer(value, &number)) {
        return reject(type, value);
    }
    if (is_signed ? is_above_signed : number < 0 && !is_above_signed)
        return reject(type, value);
    append_u64(is_signed ? number ^ SIGN_BIT : number);
    return true;
}

static bool pack_float(const Type *type, JSValueConst value) {
    double number;
    if (!JS_IsNumber(value) || JS_ToFloat64(context, &number, value))
        return reject(type, value);
    union { float number; uint32_t bits; } narrow = {number};
    if (type->kind == KIND_F64)
        append_u64(float64_as_uint64(number));
    else if (isfinite(number) && !isfinite(narrow.number))
        return reject(type, value);
    else
        append_u32(narrow.bits);
    return true;
}

// QuickJS encodes half of a surrogate pair as if it were a character, which UTF-8 forbids.
static bool has_lone_surrogate(const uint8_t *text, size_t length) {
    for (const uint8_t *at = text; (at = memchr(at, 0xed, text + length - at)); at++)
        if (at[1] >= 0xa0)
            return true;
    return false;
}

static no_inline bool pack_string(const Type *type, JSValueConst value, bool is_key) {
    size_t length;
    const char *text = JS_IsString(value) ? JS_ToCStringLen(context, &length, value) : NULL;
    if (!text)
        return reject(type, value);
    bool is_valid = !has_lone_surrogate((const uint8_t *)text, length);
    append_bytes((const uint8_t *)text, length, is_key);
    JS_FreeCString(context, text);
    return is_valid || reject(type, value);
}

static no_inline bool pack_bytes(const Type *type, JSValueConst value, bool is_key) {
    if (JS_GetClassID(value) != JS_CLASS_UINT8_ARRAY)
        return reject(type, value);
    const JSObject *array = JS_VALUE_GET_OBJ(value);
    append_bytes(array->u.array.u.uint8_ptr, array->u.array.count, is_key);
    return true;
}

// Capital letters are refused, so that two strings are one identity only if they are equal.
static bool append_identity(const uint8_t *digits) {
    uint8_t *out = append(IDENTITY_BYTES);
    uint64_t differences = 0;
    for (int i = 0; i < IDENTITY_BYTES; i += 4) {
        uint64_t eight = get_u64(digits + 2 * i);
        uint64_t nibbles = ((eight & 0x0f * EACH_BYTE) + 9 * (eight >> 6 & EACH_BYTE));
        nibbles &= 0x0f * EACH_BYTE;
        differences |= to_digits(nibbles) ^ eight;
        uint64_t bytes = (nibbles << 4 | nibbles >> 8) & 0x00ff00ff00ff00ff;
        bytes = (bytes | bytes >> 8) & 0x0000ffff0000ffff;
        put_u32(out + i, bytes | bytes >> 16);
    }
    return differences == 0;
}

static no_inline bool pack_identity(const Type *type, JSValueConst value) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_STRING) {
        JSString *text = JS_VALUE_GET_STRING(value);
        if (text->len == IDENTITY_DIGITS && !text->is_wide_char)
            return append_identity(str8(text)) || reject(type, value);
    }
    size_t length;
    const char *text = JS_IsString(value) ? JS_ToCStringLen(context, &length, value) : NULL;
    bool fits = text && length == IDENTITY_DIGITS && append_identity((const uint8_t *)text);
    JS_FreeCString(context, text);
    return fits || reject(type, value);
}

static bool pack_any(const Type *type, JSValueConst value, bool is_key);

// The commonest kinds are written here, with no call.
static ALWAYS_INLINE bool pack(const Type *type, JSValueConst value, bool is_key) {
    int32_t tag = JS_VALUE_GET_TAG(value), number = JS_VALUE_GET_INT(value);
    if (tag == JS_TAG_INT && type->kind == KIND_U32 && number >= 0) {
        append_u32(number);
        return true;
    }
    if (tag == JS_TAG_SHORT_BIG_INT && number >= 0 &&
        (type->kind == KIND_U64 || type->kind == KIND_I64)) {
        put_u64(append(8), (uint64_t)bswap32(number) << 32 | (type->kind == KIND_I64 ? 0x80 : 0));
        return true;
    }
    return pack_any(type, value, is_key);
}

// Packs what a property lookup gave, and frees it.
static bool pack_found(const Type *type, JSValue found) {
    bool fits = !JS_IsException(found) && pack_any(type, found, false);
    JS_FreeValue(context, found);
    return fits;
}

// A row that replaces another cannot leave out an optional field, since that would erase its value.
static bool pack_field(const Type *field, JSValueConst object) {
    JSValue found = JS_GetProperty(context, object, field->name);
    if (JS_IsUndefined(found) && field->kind == KIND_OPTION) {
        call.has_omitted = true;
        int is_given = call.is_replacing ? JS_HasProperty(context, object, field->name) : 1;
        if (is_given <= 0)
            return is_given == 0 && reject(field, found);
    }
    return pack_found(field, found);
}

static bool pack_struct(const Type *type, JSValueConst value) {
    if (unlikely(!JS_IsObject(value)))
        return type->count == 0 || reject(type, value);
    const JSObject *object = JS_VALUE_GET_OBJ(value);
    for (uint32_t i = 0; i < type->count; i++) {
        const Type *field = &type->parts[i];
        // Only an object can run a getter, which might change this one, so any other needs no reference.
        bool is_plain = object->shape == type->shape && !JS_IsObject(object->prop[i].u.value);
        bool fits = likely(is_plain) ? pack(field, object->prop[i].u.value, false)
                                     : pack_field(field, value);
        if (unlikely(!fits))
            return reject_within(JS_AtomToString(context, field->name));
    }
    return true;
}

static no_inline bool pack_list(const Type *type, JSValueConst value) {
    if (js_is_array(context, value) <= 0)
        return reject(type, value);
    int64_t count;
    if (JS_GetLength(context, value, &count))
        return false;
    append_length(count);
    for (uint32_t i = 0; i < count; i++)
        if (!pack_found(type->parts, JS_GetPropertyUint32(context, value, i)))
            return reject_within(js_uint32(i));
    return true;
}

// Appends the number of the variant with this name, and returns the variant if there is one.
static const Type *append_variant(const Type *type, JSValueConst name) {
    JSAtom atom = JS_IsString(name) ? JS_ValueToAtom(context, name) : JS_ATOM_NULL;
    uint32_t place = 0;
    while (place < type->count && type->parts[place].name != atom)
        place++;
    JS_FreeAtom(context, atom);
    *append(1) = place;
    return place < type->count ? &type->parts[place] : NULL;
}

static no_inline bool pack_union(const Type *type, JSValueConst value) {
    JSValue tag = JS_IsObject(value) ? JS_GetProperty(context, value, tag_atom) : JS_UNDEFINED;
    if (JS_IsException(tag))
        return false;
    const Type *variant = append_variant(type, tag);
    JS_FreeValue(context, tag);
    if (!variant)
        return reject(type, value);
    return is_unit(variant) || pack_found(variant, JS_GetProperty(context, value, JS_ATOM_value)) ||
           reject_within(JS_AtomToString(context, JS_ATOM_value));
}

static no_inline bool pack_any(const Type *type, JSValueConst value, bool is_key) {
    if (type->is_auto && !is_key && JS_IsUndefined(value))
        value = js_int32(0);
    switch (type->kind) {
    case KIND_BOOL:
        *append(1) = value == JS_TRUE;
        return JS_IsBool(value) || reject(type, value);
    case KIND_U8:
    case KIND_U16:
    case KIND_U32: return pack_small_integer(type, value, 0);
    case KIND_I8: return pack_small_integer(type, value, INT8_MIN);
    case KIND_I16: return pack_small_integer(type, value, INT16_MIN);
    case KIND_I32: return pack_small_integer(type, value, INT32_MIN);
    case KIND_U64:
    case KIND_DURATION: return pack_large_integer(type, value, false);
    case KIND_I64:
    case KIND_TIMESTAMP: return pack_large_integer(type, value, true);
    case KIND_F32:
    case KIND_F64: return pack_float(type, value);
    case KIND_STRING: return pack_string(type, value, is_key);
    case KIND_BYTES: return pack_bytes(type, value, is_key);
    case KIND_IDENTITY: return pack_identity(type, value);
    case KIND_OPTION: {
        if (call.is_migration && JS_IsUndefined(value))
            return reject(type, value);
        bool is_present = !JS_IsNull(value) && !JS_IsUndefined(value);
        *append(1) = is_present;
        return !is_present || pack_any(type->parts, value, is_key);
    }
    case KIND_LIST: return pack_list(type, value);
    case KIND_STRUCT: return pack_struct(type, value);
    case KIND_ENUM: return append_variant(type, value) || reject(type, value);
    case KIND_UNION: return pack_union(type, value);
    }
    __builtin_unreachable();
}

// Reads one packed value of an indexable type, and appends it in the form that sorts.
static void append_as_key(const Type *type) {
    if (type->kind == KIND_STRING || type->kind == KIND_BYTES) {
        uint32_t length = take_length();
        append_bytes(take(length), length, true);
    } else if (type->kind == KIND_OPTION) {
        if ((*append(1) = *take(1)))
            append_as_key(type->parts);
    } else {
        uint32_t size = fixed_bytes(type);
        memcpy(append(size), take(size), size);
    }
}
