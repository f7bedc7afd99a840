// The JavaScript engine that a TypeScript module runs on: QuickJS-ng and the glue to Reprise's imports.
//
// It is compiled as one unit, because the glue builds rows from QuickJS's private shapes, and because
// the compiler can then inline across the two. `build.js` fetches QuickJS and applies `edits.js` to it.
//
// Memory is put back after every call. So nothing here frees what lasts until the end of a call, and
// what is made while the module is prepared is never freed at all.

// The only context. Every part of the glue uses it.
static struct JSContext *context;

#define ALWAYS_INLINE inline __attribute__((always_inline))

#include "quickjs.c"

#include "imports.h"

// A function that scripts can call.
#define NATIVE(name) \
    static JSValue name(JSContext *ctx, JSValueConst self, int argc, JSValueConst *argv)

#include "transaction.c"

#include "system.c"

#include "errors.c"

#include "backtrace.c"

#include "translate.c"

#include "values.c"

#include "tables.c"

#include "scans.c"

#include "random.c"

#include "exports.c"
