//! The operations of Lua's C API that this crate uses.
//!
//! The compiler does not check these rules, which every function with a [`Lua`] parameter follows:
//! - Any operation can `longjmp` past its caller, so no value with a destructor is live during one.
//! - The bytes of a string are used only while the string is on the stack.
//! - An index names a stack slot, and a table if the operation needs one.
//! - A function that pushes over 20 values calls [`Lua::reserve_stack`] first.
//! - The result of [`Lua::get_call`] is not used after an operation that can run Lua code.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fmt::Display;
use std::io::{Cursor, Write};
use std::ptr;

use mlua_sys as ffi;

use crate::budget::BYTES_PER_STEP;
use crate::context::{Abort, BufferKind, Context};
use crate::heap::MAX_HEAP_BYTES;
use crate::interpreter::Call;

pub(crate) const GLOBALS_INDEX: c_int = ffi::LUA_GLOBALSINDEX;
/// The limit on each buffer outside the heap.
pub(crate) const MAX_BUFFER_BYTES: usize = MAX_HEAP_BYTES / 2;
const MAX_MESSAGE_BYTES: usize = 512;
/// The compiler reads this much text between two checks of the budget.
const SOURCE_CHUNK_BYTES: usize = 512;

/// Converts a `fn(Lua) -> c_int`, which returns its number of results, to a `lua_CFunction`.
macro_rules! export_function {
    ($function:expr) => {{
        unsafe extern "C-unwind" fn run(thread: *mut mlua_sys::lua_State) -> std::ffi::c_int {
            let function: fn($crate::state::Lua<'_>) -> std::ffi::c_int = $function;
            // SAFETY: Lua passes the running thread.
            function(unsafe { $crate::state::Lua::from_thread(thread) })
        }
        run as mlua_sys::lua_CFunction
    }};
}
pub(crate) use export_function;

/// Defines methods whose bodies are calls of the C API on `thread`.
macro_rules! define_operations {
    ($thread:ident; $($(#[$meta:meta])* fn $name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)? $body:block)*) => {
        $($(#[$meta])* #[inline]
        pub fn $name(self, $($parameter: $type),*) $(-> $result)? {
            let $thread = self.thread;
            // SAFETY: the thread is live, and the caller follows the rules of this module.
            unsafe { $body }
        })*
    };
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Value<'a> {
    /// Also an absent argument.
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'a [u8]),
    Table,
    Function,
    /// `cjson.null`.
    Null,
    Thread,
}

/// A running Lua thread.
#[derive(Clone, Copy)]
pub(crate) struct Lua<'a> {
    pub thread: *mut ffi::lua_State,
    pub context: &'a Context,
}

impl<'a> Lua<'a> {
    /// # Safety
    /// `thread` is a live thread of a state that a [`Context`] created.
    #[inline]
    pub unsafe fn from_thread(thread: *mut ffi::lua_State) -> Self {
        let mut context = ptr::null_mut();
        // SAFETY: the allocator's argument is the context.
        unsafe {
            ffi::lua_getallocf(thread, &mut context);
            Self { thread, context: &*context.cast() }
        }
    }

    define_operations! { thread;
        fn get_top() -> c_int { ffi::lua_gettop(thread) }
        fn set_top(index: c_int) { ffi::lua_settop(thread, index) }
        fn pop_values(count: c_int) { ffi::lua_pop(thread, count) }
        fn insert_value(index: c_int) { ffi::lua_insert(thread, index) }
        fn replace_value(index: c_int) { ffi::lua_replace(thread, index) }
        fn reserve_stack(count: c_int) { ffi::luaL_checkstack_(thread, count, c"too many values".as_ptr()) }

        fn push_copy(index: c_int) { ffi::lua_pushvalue(thread, index) }
        fn push_nil() { ffi::lua_pushnil(thread) }
        fn push_null() { ffi::lua_pushlightuserdata(thread, ptr::null_mut()) }
        fn push_boolean(value: bool) { ffi::lua_pushboolean(thread, value.into()) }
        fn push_number(value: f64) { ffi::lua_pushnumber(thread, value) }
        fn push_string(value: &[u8]) { ffi::lua_pushlstring(thread, value.as_ptr().cast(), value.len()); }
        fn push_table(element_count: usize, field_count: usize) {
            ffi::lua_createtable(thread, element_count as c_int, field_count as c_int)
        }
        /// Pops the upvalues.
        fn push_function(function: ffi::lua_CFunction, upvalue_count: c_int) {
            ffi::lua_pushcclosure(thread, function, upvalue_count)
        }
        fn concatenate_values(count: c_int) { ffi::lua_concat(thread, count) }

        /// Replaces the key on the top by its value. Only this table operation runs metamethods.
        fn look_up_key(table: c_int) { ffi::lua_gettable_(thread, table) }
        fn look_up_raw_key(table: c_int) { ffi::lua_rawget_(thread, table) }
        fn push_element(table: c_int, index: usize) { ffi::lua_rawgeti_(thread, table, index as c_int) }
        /// Pops the value.
        fn set_element(table: c_int, index: usize) { ffi::lua_rawseti_(thread, table, index as c_int) }
        /// Pops the key and the value.
        fn set_entry(table: c_int) { ffi::lua_rawset(thread, table) }
        /// Pops a key, and pushes the next key and its value if there is one.
        fn push_next_entry(table: c_int) -> bool { ffi::lua_next(thread, table) != 0 }
        fn set_metatable(table: c_int) { ffi::lua_setmetatable(thread, table); }
        fn get_length(index: c_int) -> usize { ffi::lua_objlen(thread, index) }
        fn is_less(left: c_int, right: c_int) -> bool { ffi::lua_lessthan(thread, left, right) != 0 }
        fn is_true(index: c_int) -> bool { ffi::lua_toboolean(thread, index) != 0 }

        fn get_value(index: c_int) -> Value<'a> {
            match ffi::lua_type(thread, index) {
                ffi::LUA_TNONE | ffi::LUA_TNIL => Value::Nil,
                ffi::LUA_TBOOLEAN => Value::Boolean(ffi::lua_toboolean(thread, index) != 0),
                ffi::LUA_TNUMBER => Value::Number(ffi::lua_tonumber(thread, index)),
                ffi::LUA_TSTRING => {
                    let mut length = 0;
                    let start = ffi::lua_tolstring(thread, index, &mut length);
                    Value::String(std::slice::from_raw_parts(start.cast(), length))
                }
                ffi::LUA_TTABLE => Value::Table,
                ffi::LUA_TFUNCTION => Value::Function,
                ffi::LUA_TTHREAD => Value::Thread,
                _ => Value::Null,
            }
        }
        fn get_type_name(index: c_int) -> &'static str {
            CStr::from_ptr(ffi::luaL_typename(thread, index)).to_str().unwrap_or_default()
        }

        /// Converts a number in place. A NUL follows the result.
        fn check_string(index: c_int) -> &'a [u8] {
            let mut length = 0;
            let start = ffi::luaL_checklstring(thread, index, &mut length);
            std::slice::from_raw_parts(start.cast(), length)
        }
        fn check_number(index: c_int) -> f64 { ffi::luaL_checknumber(thread, index) }
        fn check_integer(index: c_int) -> i64 { ffi::luaL_checkinteger(thread, index) }
        fn check_optional_integer(index: c_int, default: i64) -> i64 {
            ffi::luaL_optinteger(thread, index, default)
        }
        fn check_table(index: c_int) { ffi::luaL_checktype(thread, index, ffi::LUA_TTABLE) }
        fn check_function(index: c_int) { ffi::luaL_checktype(thread, index, ffi::LUA_TFUNCTION) }

        fn call_function(argument_count: c_int, result_count: c_int) {
            ffi::lua_call(thread, argument_count, result_count)
        }
        /// Leaves one value: the result, or what the function at `handler` made of the error.
        fn try_call_function(handler: c_int) -> bool { ffi::lua_pcall(thread, 0, 1, handler) == 0 }
        /// Runs the C function in upvalue 1 on the current arguments, and returns its number of results.
        fn call_original() -> c_int {
            ffi::lua_tocfunction(thread, ffi::lua_upvalueindex(1)).expect("the upvalue is a C function")(thread)
        }
        /// Raises the value on the top.
        fn raise_value() -> ! { ffi::lua_error(thread) }
        /// Pushes the `source:line: ` of the running function's caller.
        fn push_location() { ffi::luaL_where(thread, 1) }
        /// Returns the source and the line of the function at `level`. A C function has line -1.
        fn find_frame(level: c_int) -> Option<(&'a [u8], c_int)> {
            let mut frame = std::mem::zeroed();
            (ffi::lua_getstack(thread, level, &mut frame) != 0
                && ffi::lua_getinfo(thread, c"Sl".as_ptr(), &mut frame) != 0)
                .then(|| (CStr::from_ptr(frame.source).to_bytes(), frame.currentline))
        }
    }

    #[inline]
    pub fn get_call(self) -> &'a mut Call<'a> {
        // SAFETY: `run_script` sets the pointer for as long as Lua code can run.
        unsafe { self.context.call.get().cast::<Call<'a>>().as_mut() }.expect("a script is running")
    }

    #[inline]
    pub fn charge_steps(self, step_count: usize) {
        self.context.charge_steps(step_count);
    }

    /// Pushes the field `name` of the table at the positive index `table`, and returns it.
    #[inline]
    pub fn push_field(self, table: c_int, name: &str) -> Value<'a> {
        self.push_string(name.as_bytes());
        self.look_up_raw_key(table);
        self.get_value(-1)
    }

    /// Pops a value into the field `name` of the table below it.
    #[inline]
    pub fn set_field(self, name: &str) {
        self.push_string(name.as_bytes());
        self.insert_value(-2);
        self.set_entry(-3);
    }

    /// Calls `visit` with each key and its value on the top. `visit` must not change the key.
    #[inline]
    pub fn visit_entries(self, table: c_int, mut visit: impl FnMut()) {
        self.push_nil();
        let key_index = self.get_top();
        while self.push_next_entry(table) {
            self.charge_steps(1);
            visit();
            self.set_top(key_index);
        }
    }

    /// Replaces the value on the top by `{name = value}`.
    pub fn wrap_in_table(self, name: &str) {
        self.push_table(0, 1);
        self.insert_value(-2);
        self.set_field(name);
    }

    /// Appends to the call's buffer. Nested functions use it as a stack.
    #[inline]
    pub fn append_bytes(self, bytes: &[u8]) {
        self.charge_appended_bytes(bytes.len());
        self.get_call().buffers.text.extend_from_slice(bytes);
    }

    /// Call it before `byte_count` bytes are appended to the call's buffer.
    #[inline]
    pub fn charge_appended_bytes(self, byte_count: usize) {
        let length = self.get_buffer_length().saturating_add(byte_count);
        if length > MAX_BUFFER_BYTES {
            self.context.abort_script(Abort::Memory);
        }
        self.context.record_buffer_length(BufferKind::Text, length);
        self.charge_steps(1 + byte_count / BYTES_PER_STEP);
    }

    #[inline]
    pub fn get_buffer_length(self) -> usize {
        self.get_call().buffers.text.len()
    }

    /// Discards what was appended since the buffer had `length`.
    pub fn truncate_buffer(self, length: usize) {
        self.get_call().buffers.text.truncate(length);
    }

    /// Moves the buffer's bytes from `start` on into a string.
    pub fn push_buffer(self, start: usize) {
        self.push_string(&self.get_call().buffers.text[start..]);
        self.truncate_buffer(start);
    }

    /// A long `message` is truncated.
    pub fn push_message(self, message: impl Display) {
        let mut cursor = Cursor::new([0; MAX_MESSAGE_BYTES]);
        let _ = write!(cursor, "{message}");
        drop(message);
        self.push_string(&cursor.get_ref()[..cursor.position() as usize]);
    }

    #[cold]
    #[inline(never)]
    pub fn raise_error(self, message: impl Display + Copy) -> ! {
        self.push_location();
        self.push_message(message);
        self.concatenate_values(2);
        self.raise_value()
    }

    #[cold]
    #[inline(never)]
    pub fn refuse_argument(self, index: c_int, message: impl Display + Copy) -> ! {
        self.push_message(message);
        // SAFETY: the message is on the stack, and ends with a NUL.
        unsafe { ffi::luaL_argerror(self.thread, index, self.check_string(-1).as_ptr().cast()) };
        unreachable!("`luaL_argerror` does not return")
    }

    /// Pushes the function that `code` defines, or else an error message and returns false.
    pub fn compile_code(self, code: &[u8], chunk_name: &[u8]) -> bool {
        unsafe extern "C-unwind" fn read_chunk(
            thread: *mut ffi::lua_State,
            code: *mut c_void,
            length: *mut usize,
        ) -> *const c_char {
            // SAFETY: the arguments are those of `lua_load` below.
            unsafe {
                let code = &mut *code.cast::<&[u8]>();
                let chunk;
                (chunk, *code) = code.split_at(code.len().min(SOURCE_CHUNK_BYTES));
                Lua::from_thread(thread).charge_steps(chunk.len());
                *length = chunk.len();
                chunk.as_ptr().cast()
            }
        }
        // Lua does not verify bytecode.
        if code.first() == ffi::LUA_SIGNATURE.first() {
            self.push_string(b"precompiled code is not allowed");
            return false;
        }
        // The compiler does not protect its copy of the name from the garbage collector.
        self.push_string(chunk_name.split(|byte| *byte == 0).next().unwrap_or_default());
        let (name, mut unread_code) = (self.check_string(-1).as_ptr().cast(), code);
        // SAFETY: `name` ends with a NUL, and both pointers outlive the call.
        let status =
            unsafe { ffi::lua_load(self.thread, read_chunk, (&raw mut unread_code).cast(), name) };
        self.replace_value(-2);
        status == 0
    }
}
