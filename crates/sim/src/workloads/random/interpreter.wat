;; The one function behind every generated reducer. It carries out the steps that `module.rs`
;; assembled, and returns a transcript of all that it saw. `rules.rs` is its model.
;;
;; A step is six bytes (operation, table, index, flags, batch, limit), two 16-bit lengths, and two
;; runs of bytes of those lengths: A and B.
(module
  (import "reprise_v1" "input" (func $input (param i32)))
  (import "reprise_v1" "get" (func $get (param i32 i32 i32 i32 i32 i32) (result i32)))
  (import "reprise_v1" "scan"
    (func $scan (param i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32) (result i64)))
  (import "reprise_v1" "count" (func $count (param i32) (result i64)))
  (import "reprise_v1" "insert" (func $insert (param i32 i32 i32 i32) (result i32)))
  (import "reprise_v1" "update" (func $update (param i32 i32 i32) (result i32)))
  (import "reprise_v1" "upsert" (func $upsert (param i32 i32 i32) (result i32)))
  (import "reprise_v1" "delete" (func $delete (param i32 i32 i32) (result i32)))
  (import "reprise_v1" "emit" (func $emit (param i32 i32 i32)))
  (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
  (import "reprise_v1" "panic" (func $panic (param i32 i32)))

  ;;      0  a number from `insert`     16  a message              64  a row being changed
  ;;   4096  rows that were read     16384  the hooks' programs  24576  the schema
  ;;  32768  the input               65536  the transcript      131072  room to scribble
  (memory (export "memory") 3)
  (data (i32.const 16) "as planned")
  (data (i32.const 16384) "{hooks}")
  (data (i32.const 24576) "{schema}")

  ;; Nothing sets this back but the sandbox.
  (global $transcript_end (mut i32) (i32.const 65536))

  (func (export "reprise_describe")
    (call $finish (i32.const 0) (i32.const 24576) (i32.const {schema_length})))

  ;; The program is the first argument. The first three reducers have none, and have theirs built in.
  (func (export "reprise_call") (param $reducer i32) (param $input_length i32)
    (local $at i32)
    (call $input (i32.const 32768))
    (if (i32.lt_u (local.get $reducer) (i32.const 3))
      (then (local.set $at (i32.add (i32.const 16384) (i32.mul (local.get $reducer) (i32.const 2048)))))
      (else (local.set $at (i32.add (i32.const 32801) (i32.shr_u (i32.load8_u (i32.const 32800)) (i32.const 7))))))

    ;; The arguments of `play` end in a zero, unless a fault has flipped it. That must make a difference.
    (if (i32.and (i32.eq (local.get $reducer) (i32.const 3))
                 (i32.load8_u offset=32767 (local.get $input_length)))
      (then (call $note (i32.const 255))))

    (loop $steps
      (if (i32.eqz (i32.load8_u (local.get $at)))
        (then (call $return_transcript) (return)))
      (local.set $at (call $step (local.get $at)))
      (br_if $steps (local.get $at)))
    (call $finish (i32.const 1) (i32.const 16) (i32.const 10)))

  ;; Carries out one step. Returns where the next starts, or 0 to end with an error.
  (func $step (param $at i32) (result i32)
    (local $table i32) (local $flags i32) (local $status i32)
    (local $a i32) (local $a_length i32) (local $b i32)
    (local.set $table (i32.load8_u offset=1 (local.get $at)))
    (local.set $flags (i32.load8_u offset=3 (local.get $at)))
    (local.set $a (i32.add (local.get $at) (i32.const 10)))
    (local.set $a_length (i32.load16_u offset=6 (local.get $at)))
    (local.set $b (i32.add (local.get $a) (local.get $a_length)))

    ;; Signed: A starts with the caller.
    (if (i32.and (local.get $flags) (i32.const 32))
      (then
        (call $store_big_endian (local.get $a) (i64.load (i32.const 32776)))
        (call $store_big_endian (i32.add (local.get $a) (i32.const 8)) (i64.load (i32.const 32768)))))

    (block $done
      (block $fail (block $scribble (block $emit (block $count (block $scan (block $get
      (block $delete (block $update (block $insert (block $upsert (block $schedule
        (br_table $done $schedule $upsert $insert $update $delete $get $scan $count $emit $scribble $fail
                  (i32.load8_u (local.get $at))))
        ;; Schedule: an upsert, due the delay in B from now. The due time is just before the tally.
        (call $store_big_endian (i32.sub (local.get $b) (i32.const 9))
          (i64.xor (i64.add (i64.load (i32.const 32784)) (i64.load (local.get $b)))
                   (i64.const 0x8000000000000000))))
        (local.set $status (call $upsert (local.get $table) (local.get $a) (local.get $a_length)))
        (br $done))
        (i64.store (i32.const 0) (i64.const 0))
        (local.set $status
          (call $insert (local.get $table) (local.get $a) (local.get $a_length) (i32.const 0)))
        (call $note (i32.load8_u (i32.const 0)))
        (br $done))
        (local.set $status (call $update (local.get $table) (local.get $a) (local.get $a_length)))
        (br $done))
        (local.set $status (call $delete (local.get $table) (local.get $a) (local.get $a_length)))
        (br $done))
        (local.set $status
          (call $get (local.get $table) (i32.load8_u offset=2 (local.get $at))
                     (local.get $a) (local.get $a_length) (i32.const 4096) (i32.const 4096)))
        (if (i32.gt_s (local.get $status) (i32.const 0))
          (then
            (call $visit (local.get $at) (i32.const 4096) (local.get $status))
            (local.set $status (i32.const 0))))
        (br $done))
        (call $walk (local.get $at) (local.get $a) (local.get $b))
        (br $done))
        (call $note (i32.wrap_i64 (call $count (local.get $table))))
        (br $done))
        (call $emit (local.get $table) (local.get $a) (local.get $a_length))
        (br $done))
        (call $note (call $raise (i32.add (i32.const 131072) (i32.load16_u (local.get $a)))))
        (br $done))
        (call $crash (i32.load8_u (local.get $a)))
        (return (i32.const 0)))

    ;; The model does not say which index clashed.
    (if (i32.lt_s (local.get $status) (i32.const -2)) (then (local.set $status (i32.const -2))))
    (call $note (local.get $status))
    ;; Required: anything but success is an error.
    (if (i32.and (i32.ne (local.get $status) (i32.const 0)) (i32.shr_u (local.get $flags) (i32.const 6)))
      (then (return (i32.const 0))))
    (i32.add (local.get $b) (i32.load16_u offset=8 (local.get $at))))

  ;; Visits the rows from A to B a batch at a time, for at most `limit` batches.
  (func $walk (param $at i32) (param $a i32) (param $b i32)
    (local $batches i32) (local $end i32) (local $next i32) (local $row i32) (local $length i32)
    (local.set $batches (i32.load8_u offset=5 (local.get $at)))
    (loop $each_batch
      (local.set $end (i32.add (i32.const 4096) (i32.wrap_i64
        (call $scan (i32.load8_u offset=1 (local.get $at)) (i32.load8_u offset=2 (local.get $at))
                    (i32.and (i32.load8_u offset=3 (local.get $at)) (i32.const 7))
                    (local.get $a) (i32.load16_u offset=6 (local.get $at))
                    (local.get $b) (i32.load16_u offset=8 (local.get $at))
                    (local.get $row) (local.get $length)
                    (i32.const 4096) (i32.const 12288) (i32.load8_u offset=4 (local.get $at))))))
      (local.set $next (i32.const 4096))
      (if (i32.eq (local.get $end) (local.get $next)) (then (return)))

      (loop $each_row
        (local.set $length (i32.load (local.get $next)))
        (local.set $row (i32.add (local.get $next) (i32.const 4)))
        (call $visit (local.get $at) (local.get $row) (local.get $length))
        (local.set $next (i32.add (local.get $row) (local.get $length)))
        (br_if $each_row (i32.lt_u (local.get $next) (local.get $end))))
      (br_if $each_batch (local.tee $batches (i32.sub (local.get $batches) (i32.const 1))))))

  ;; Notes a row and, if the step is one that bumps, writes it back with its tally raised.
  (func $visit (param $at i32) (param $row i32) (param $length i32)
    (memory.copy (global.get $transcript_end) (local.get $row) (local.get $length))
    (global.set $transcript_end (i32.add (global.get $transcript_end) (local.get $length)))
    (if (i32.and (i32.load8_u offset=3 (local.get $at)) (i32.const 16))
      (then
        (memory.copy (i32.const 64) (local.get $row) (local.get $length))
        (drop (call $raise (i32.add (i32.const 63) (local.get $length))))
        (drop (call $update (i32.load8_u offset=1 (local.get $at)) (i32.const 64) (local.get $length))))))

  ;; Fails in the way that has this number in `FailureKind`. An error, number 0, is left to the caller.
  (func $crash (param $kind i32)
    (if (i32.eq (local.get $kind) (i32.const 1)) (then (call $panic (i32.const 16) (i32.const 10))))
    (loop $spin (br_if $spin (i32.eq (local.get $kind) (i32.const 2))))
    (if (i32.eq (local.get $kind) (i32.const 3)) (then (call $crash (local.get $kind))))
    (if (i32.eq (local.get $kind) (i32.const 4)) (then (drop (memory.grow (i32.const 60000)))))
    (if (local.get $kind) (then (unreachable))))

  (func $raise (param $address i32) (result i32)
    (i32.store8 (local.get $address) (i32.add (i32.load8_u (local.get $address)) (i32.const 1)))
    (i32.load8_u (local.get $address)))

  (func $note (param $byte i32)
    (i32.store8 (global.get $transcript_end) (local.get $byte))
    (global.set $transcript_end (i32.add (global.get $transcript_end) (i32.const 1))))

  (func $store_big_endian (param $address i32) (param $number i64)
    (local $left i32)
    (local.set $left (i32.const 8))
    (loop $bytes
      (local.set $left (i32.sub (local.get $left) (i32.const 1)))
      (i64.store8 (i32.add (local.get $address) (local.get $left)) (local.get $number))
      (local.set $number (i64.shr_u (local.get $number) (i64.const 8)))
      (br_if $bytes (local.get $left))))

  ;; Packed bytes follow their length, which here takes one byte or two.
  (func $return_transcript
    (local $length i32) (local $start i32)
    (local.set $length (i32.sub (global.get $transcript_end) (i32.const 65536)))
    (if (i32.lt_u (local.get $length) (i32.const 128))
      (then (i32.store8 (local.tee $start (i32.const 65535)) (local.get $length)))
      (else
        (i32.store8 (local.tee $start (i32.const 65534)) (i32.or (local.get $length) (i32.const 128)))
        (i32.store8 (i32.const 65535) (i32.shr_u (local.get $length) (i32.const 7)))))
    (call $finish (i32.const 0) (local.get $start)
                  (i32.sub (global.get $transcript_end) (local.get $start)))))
