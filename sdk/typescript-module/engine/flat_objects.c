// Shorter ways to make and to free a plain object that holds no other object, as most rows and arguments are.
// QuickJS's own way goes through a queue, so that freeing a long chain does not recurse.

// Returns an object whose properties are not yet set, with room for so many. The caller must set them all.
static ALWAYS_INLINE JSObject *new_object(JSShape *shape, uint32_t room) {
    JSObject *object = heap_allocate(sizeof(JSObject));
    *object = (JSObject){.class_id = JS_CLASS_OBJECT, .extensible = true};
    object->shape = js_dup_shape(shape);
    object->prop = heap_allocate(sizeof(JSProperty) * room);
    JS_REF_COUNT(object) = 1;
    add_gc_object(context->rt, &object->header, JS_GC_OBJ_TYPE_JS_OBJECT);
    return object;
}

// Returns false, having done nothing, if the object is not of that kind.
static inline bool free_flat_object(JSRuntime *rt, JSObject *object) {
    JSShape *shape = object->shape;
    if (object->class_id != JS_CLASS_OBJECT || object->first_weak_ref || JS_REF_COUNT(shape) == 1)
        return false;
    const JSShapeProperty *names = get_shape_prop(shape);
    bool holds_references = false;
    for (int i = 0; i < shape->prop_count; i++) {
        JSValue value = object->prop[i].u.value;
        if ((names[i].flags & JS_PROP_TMASK) != JS_PROP_NORMAL || JS_IsObject(value))
            return false;
        holds_references |= JS_VALUE_HAS_REF_COUNT(value);
    }
    for (int i = 0; holds_references && i < shape->prop_count; i++)
        JS_FreeValueRT(rt, object->prop[i].u.value);
    release(shape);
    list_del(&object->header.link);
    js_free_rt(rt, object->prop);
    js_free_rt(rt, object);
    return true;
}
