//! The limits of one thread's interpreter, and the exit that a script cannot catch.
//!
//! All Lua code runs below a protected call on a Lua thread that no script can reach, the *guard*. An
//! error on the guard jumps past every `pcall`, error handler and coroutine of the script. That leaves
//! the Lua state inconsistent, which is harmless because each call discards its heap.

use std::cell::{Cell, UnsafeCell};
use std::ffi::{c_int, c_void};
use std::ptr;

use mlua_sys as ffi;

use crate::budget::{BYTES_PER_STEP, Budget, MAX_STEP_COUNT};
use crate::heap::{Heap, MAX_HEAP_BYTES, RESIDENT_BYTES};
use crate::interpreter::Call;
use crate::memory_limit::MemoryReservation;
use crate::replies::MAX_REPLY_DEPTH;
use crate::state::Lua;

/// The number of instructions between two checks of the budget.
const HOOK_INTERVAL: c_int = 200;
/// One instruction can scan a whole string or table. So once a large one exists, the interval shrinks
/// until the instructions between two checks can scan at most [`MAX_UNCHECKED_BYTES`].
const LARGE_BLOCK_BYTES: usize = 64 << 10;
const MAX_UNCHECKED_BYTES: usize = 8 << 20;
/// The number of other steps between two checks of the budget.
const MAX_UNCHECKED_STEP_COUNT: usize = 2000;

/// Why a script was stopped. `Display` gives the reply.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Abort {
    #[error("ERR the script exceeded its limit of {MAX_STEP_COUNT} steps, and changed nothing")]
    Steps,
    #[error("ERR the script exceeded its limit of {MAX_HEAP_BYTES} bytes, and changed nothing")]
    Memory,
    #[error(
        "ERR the script's reply is too large or has over {MAX_REPLY_DEPTH} levels, so it changed nothing"
    )]
    Reply,
    #[error("ERR a command of the script was refused, so the script changed nothing")]
    Host,
    #[error("OOM other scripts use the memory that this one needs, so it changed nothing")]
    SharedMemory,
}

/// A buffer outside the heap.
#[derive(Clone, Copy)]
pub(crate) enum BufferKind {
    Text,
    Arguments,
    Reply,
}

/// Lua states hold its address, so it must not move.
pub(crate) struct Context {
    pub heap: Heap,
    /// The running call, if there is one.
    pub call: Cell<*mut Call<'static>>,
    /// The reservation of that call.
    pub reservation: Cell<*mut MemoryReservation<'static>>,
    /// The greatest length of each of that call's buffers, by [`BufferKind`].
    buffer_lengths: [Cell<usize>; 3],
    /// Each new state has these threads at the same addresses, so they are valid for every image.
    main_thread: Cell<*mut ffi::lua_State>,
    guard_thread: Cell<*mut ffi::lua_State>,
    is_guarded: Cell<bool>,
    abort: Cell<Option<Abort>>,
    budget: UnsafeCell<Budget>,
    unchecked_step_count: Cell<usize>,
    is_collecting_garbage: Cell<bool>,
    has_large_block: Cell<bool>,
}

impl Context {
    pub fn new(heap: Heap) -> Self {
        Self {
            heap,
            call: Cell::default(),
            reservation: Cell::default(),
            buffer_lengths: Default::default(),
            main_thread: Cell::default(),
            guard_thread: Cell::default(),
            is_guarded: Cell::default(),
            abort: Cell::default(),
            budget: UnsafeCell::default(),
            unchecked_step_count: Cell::default(),
            is_collecting_garbage: Cell::default(),
            has_large_block: Cell::default(),
        }
    }

    /// Creates a Lua state without libraries in the heap, which is empty.
    fn create_state(&self) {
        // SAFETY: the empty heap has room for the state, so no call raises an error.
        let threads = unsafe {
            let main_thread =
                ffi::lua_newstate(resize_block, ptr::from_ref(self).cast_mut().cast());
            // A short script ends before collection would pay off.
            ffi::lua_gc(main_thread, ffi::LUA_GCSTOP, 0);
            let guard_thread = ffi::lua_newthread(main_thread);
            ffi::lua_sethook(main_thread, Some(run_hook), ffi::LUA_MASKCOUNT, HOOK_INTERVAL);
            (main_thread, guard_thread)
        };
        let former = (self.main_thread.replace(threads.0), self.guard_thread.replace(threads.1));
        assert!(former.0.is_null() || former == threads, "the allocator is deterministic");
    }

    /// Runs `body` under the limits, in the state that `image` holds or else in a new one. Then it
    /// discards the state. `body` must raise no Lua error outside a protected call.
    pub fn run_guarded(
        &self,
        image: Option<&[u8]>,
        budget: &mut Budget,
        mut body: &mut dyn FnMut(Lua<'_>),
    ) -> Result<(), Abort> {
        unsafe extern "C-unwind" fn run_body(guard_thread: *mut ffi::lua_State) -> c_int {
            // SAFETY: the argument is the pointer that `lua_cpcall` gets below.
            unsafe {
                let body = ffi::lua_touserdata(guard_thread, 1).cast::<&mut dyn FnMut(Lua<'_>)>();
                let context = Lua::from_thread(guard_thread).context;
                context.is_guarded.set(true);
                (*body)(Lua::from_thread(context.main_thread.get()));
            }
            0
        }
        if budget.is_exhausted() {
            return Err(Abort::Steps);
        }
        match image {
            Some(image) => self.heap.restore_image(image),
            None => self.create_state(),
        }
        // SAFETY: the heap holds a valid state, and nothing else refers to the budget here.
        let status = unsafe {
            *self.budget.get() = *budget;
            let status = ffi::lua_cpcall(self.guard_thread.get(), run_body, (&raw mut body).cast());
            *budget = *self.budget.get();
            status
        };
        budget.add_steps(self.unchecked_step_count.take() as u64);
        budget.finish_script();
        for flag in [&self.is_guarded, &self.is_collecting_garbage, &self.has_large_block] {
            flag.set(false);
        }
        self.buffer_lengths.iter().for_each(|length| length.set(0));
        self.heap.free_all_blocks();
        if status == 0 { Ok(()) } else { Err(self.abort.take().unwrap_or(Abort::Memory)) }
    }

    /// It applies to the main thread, and to the coroutines that it creates later.
    pub fn limit_hook_interval(&self, instruction_count: c_int) {
        let thread = self.main_thread.get();
        // SAFETY: both calls only access fields of the state.
        unsafe {
            if instruction_count < ffi::lua_gethookcount(thread) {
                ffi::lua_sethook(thread, Some(run_hook), ffi::LUA_MASKCOUNT, instruction_count);
            }
        }
    }

    /// Returns from [`Self::run_guarded`].
    #[cold]
    pub fn abort_script(&self, abort: Abort) -> ! {
        assert!(self.is_guarded.replace(false));
        self.abort.set(Some(abort));
        // SAFETY: the guard is in its protected call, whose argument serves as the error value.
        unsafe { ffi::lua_error(self.guard_thread.get()) }
    }

    /// Makes the next check of the budget count `length` bytes of a buffer as used memory.
    #[inline]
    pub fn record_buffer_length(&self, kind: BufferKind, length: usize) {
        self.buffer_lengths[kind as usize].update(|max_length| max_length.max(length));
    }

    #[inline]
    pub fn get_buffer_length(&self, kind: BufferKind) -> usize {
        self.buffer_lengths[kind as usize].get()
    }

    #[inline]
    pub fn charge_steps(&self, step_count: usize) {
        self.unchecked_step_count.update(|count| count.saturating_add(step_count));
        if self.unchecked_step_count.get() > MAX_UNCHECKED_STEP_COUNT {
            self.check_budget();
        }
    }

    /// Like [`Self::charge_steps`] for an operation that takes much longer on a large string or table.
    #[inline]
    pub fn charge_operation(&self, step_count: usize) {
        self.charge_steps(step_count);
        if self.has_large_block.get() {
            self.check_budget();
        }
    }

    #[inline(never)]
    fn check_budget(&self) {
        // SAFETY: the reference ends before any other code can run.
        let budget = unsafe { &mut *self.budget.get() };
        budget.add_steps(self.unchecked_step_count.take() as u64);
        budget.add_cpu_time();
        if !self.is_guarded.get() {
            return;
        } else if budget.is_exhausted() {
            self.abort_script(Abort::Steps);
        }
        // New memory is charged as steps, so it grows little between two checks.
        let buffer_bytes: usize = self.buffer_lengths.iter().map(Cell::get).sum();
        // SAFETY: `run_script` sets the pointer for as long as Lua code can run, and does not use its target.
        if let Some(reservation) = unsafe { self.reservation.get().as_mut() }
            && !reservation.try_grow(self.heap.get_used_bytes() + buffer_bytes)
        {
            self.abort_script(Abort::SharedMemory);
        }
    }
}

unsafe extern "C-unwind" fn run_hook(thread: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    // SAFETY: Lua passes the running thread.
    let (lua, instruction_count) =
        unsafe { (Lua::from_thread(thread), ffi::lua_gethookcount(thread)) };
    lua.context.unchecked_step_count.update(|count| count + instruction_count as usize);
    lua.context.check_budget();
}

unsafe extern "C" fn resize_block(
    context: *mut c_void,
    block: *mut c_void,
    old_size: usize,
    new_size: usize,
) -> *mut c_void {
    // SAFETY: Lua passes the arguments of `lua_Alloc`. `lua_gc` only sets a field of the state.
    unsafe {
        let context = &*context.cast::<Context>();
        let new_block = context.heap.resize_block(block.cast(), old_size, new_size);
        if new_size == 0 || !context.is_guarded.get() {
            return new_block.cast();
        } else if new_block.is_null() {
            context.abort_script(Abort::Memory);
        }
        let added_bytes =
            new_size.saturating_sub(if new_block == block.cast() { old_size } else { 0 });
        context.charge_steps(1 + added_bytes / BYTES_PER_STEP);
        let main_thread = context.main_thread.get();
        if context.heap.get_used_bytes() > RESIDENT_BYTES / 2
            && !context.is_collecting_garbage.replace(true)
        {
            // With 0, each step is a whole cycle. An incremental one does the same work after an
            // allocation of any size, so it falls behind large strings.
            ffi::lua_gc(main_thread, ffi::LUA_GCSETSTEPMUL, 0);
            ffi::lua_gc(main_thread, ffi::LUA_GCRESTART, 0);
        }
        if new_size >= LARGE_BLOCK_BYTES {
            context.has_large_block.set(true);
            context.limit_hook_interval((MAX_UNCHECKED_BYTES / new_size).max(1) as c_int);
        }
        new_block.cast()
    }
}
