;; Every reducer of this module first leaves its marks: a row in `trail`, an event and a log line.
;; Its tag is the last byte of its arguments, or else the low byte of its caller. It then fails if
;; the tag is 13 or it is the reducer $failing, and spins if the tag is 99.
(module
  (import "reprise_v1" "input" (func $input (param i32)))
  (import "reprise_v1" "seed" (func $seed (param i32)))
  (import "reprise_v1" "insert" (func $insert (param i32 i32 i32 i32) (result i32)))
  (import "reprise_v1" "emit" (func $emit (param i32 i32 i32)))
  (import "reprise_v1" "log" (func $log (param i32 i32 i32)))
  (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
  (memory (export "memory") 3)
  (global $failing i32 (i32.const {failing}))

  ;; 0: a row of `trail`. 16: its number. 32: texts. 64: the seed. 128: the input. 1024: the schema.
  (data (i32.const 32) "unlucky" "ran")
  (data (i32.const 1024) "{schema}")

  (func (export "reprise_describe")
    (call $finish (i32.const 0) (i32.const 1024) (i32.const {schema_length})))

  (func (export "reprise_call") (param $reducer i32) (param $length i32)
    (local $tag i32)
    (call $input (i32.const 128))
    (local.set $tag
      (select (i32.load8_u offset=127 (local.get $length)) (i32.load8_u (i32.const 128))
              (i32.gt_u (local.get $length) (i32.const 32))))

    (i32.store8 (i32.const 8) (local.get $reducer))
    (i32.store8 (i32.const 9) (local.get $tag))
    (i32.store8 (i32.const 10) (i32.load8_u (i32.const 152)))
    (drop (call $insert (i32.const 0) (i32.const 0) (i32.const 11) (i32.const 16)))
    (call $emit (i32.const 1) (i32.const 9) (i32.const 1))
    (call $log (i32.const 1) (i32.const 39) (i32.const 3))

    ;; `set_alarm` and `set_chime` insert their arguments into the table of the same number.
    (if (i32.eq (i32.or (local.get $reducer) (i32.const 1)) (i32.const 3))
      (then
        (drop (call $insert (local.get $reducer) (i32.const 160)
                            (i32.sub (local.get $length) (i32.const 32)) (i32.const 16)))
        (return)))

    (loop $spin (br_if $spin (i32.eq (local.get $tag) (i32.const 99))))
    (if (i32.or (i32.eq (local.get $tag) (i32.const 13))
                (i32.eq (local.get $reducer) (global.get $failing)))
      (then (call $finish (i32.const 1) (i32.const 32) (i32.const 7)) (return)))

    ;; `act` returns its tag, `roll` its seed, and `hoard` 60,000 zeros after their length.
    (if (i32.eqz (local.get $reducer))
      (then (call $finish (i32.const 0) (i32.const 9) (i32.const 1))))
    (if (i32.eq (local.get $reducer) (i32.const 1))
      (then (call $seed (i32.const 64)) (call $finish (i32.const 0) (i32.const 64) (i32.const 8))))
    (if (i32.eq (local.get $reducer) (i32.const 4))
      (then
        (i32.store (i32.const 65536) (i32.const 0x03d4e0))
        (call $finish (i32.const 0) (i32.const 65536) (i32.const 60003))))))
