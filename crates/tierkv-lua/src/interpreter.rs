//! Compiles scripts to heap images, and runs them.

use std::cell::RefCell;
use std::ffi::c_int;
use std::fmt::Display;
use std::ptr;
use std::rc::Rc;

use hashlink::LruCache;
use tierkv_commands::{ArgumentBuffer, Arguments, Protocol, ReplyWriter, ScriptCall};

use crate::budget::Budget;
use crate::context::{Abort, Context};
use crate::heap::Heap;
use crate::libraries::{JsonSettings, open_libraries};
use crate::replies::write_result;
use crate::shebang::parse_shebang;
use crate::state::{GLOBALS_INDEX, Lua, Value, export_function};
use crate::{Host, MemoryReservation, Outcome};

/// Bounds the texts and images that one thread keeps, beside the latest.
const MAX_IMAGE_CACHE_BYTES: usize = 4 << 20;
const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 10;
const CHUNK_NAME: &[u8] = b"@user_script";

thread_local! {
    /// A cache that no reply depends on, so the nodes of a simulation can share it.
    static INTERPRETER: RefCell<Option<Interpreter>> = const { RefCell::new(None) };
}

/// The memory of library functions. It is kept here, because an error runs no destructor.
#[derive(Default)]
pub(crate) struct Buffers {
    pub text: Vec<u8>,
    pub arguments: ArgumentBuffer,
    pub reply: Vec<u8>,
}

/// The state of one call outside the heap.
pub(crate) struct Call<'a> {
    pub host: &'a mut dyn Host,
    pub buffers: &'a mut Buffers,
    pub allows_writes: bool,
    /// Set by `server.setresp`.
    pub protocol: Protocol,
    pub random_state: Option<u64>,
    pub json_settings: JsonSettings,
}

struct Interpreter {
    context: Rc<Context>,
    buffers: Buffers,
    /// For each text, a heap whose stack holds the error handler and the compiled function.
    images: LruCache<Box<[u8]>, Rc<[u8]>>,
    image_bytes: usize,
}

impl Interpreter {
    fn get_or_compile(&mut self, code: &[u8], budget: &mut Budget) -> Result<Rc<[u8]>, String> {
        if let Some(image) = self.images.get(code) {
            return Ok(image.clone());
        }
        let mut result = Err(String::new());
        let compile = &mut |lua: Lua<'_>| {
            open_libraries(lua, code);
            lua.push_function(export_function!(describe_error), 0);
            result = match lua.compile_code(code, CHUNK_NAME) {
                true => Ok(lua.context.heap.save_image()),
                false => Err(String::from_utf8_lossy(lua.check_string(-1)).into_owned()),
            };
        };
        self.context.run_guarded(None, budget, compile).map_err(|abort| abort.to_string())?;
        let image = result
            .map_err(|message| format!("ERR Error compiling script (new function): {message}"))?;
        self.image_bytes += code.len() + image.len();
        while self.image_bytes > MAX_IMAGE_CACHE_BYTES
            && let Some((code, image)) = self.images.remove_lru()
        {
            self.image_bytes -= code.len() + image.len();
        }
        self.images.insert(code.into(), image.clone());
        Ok(image)
    }

    fn run_script(
        &mut self,
        script: ScriptCall<'_>,
        host: &mut dyn Host,
        budget: &mut Budget,
        mut reservation: MemoryReservation<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Result<Outcome, String> {
        let (code, declares_writes) = parse_shebang(script.text)?;
        if script.is_read_only && declares_writes == Some(true) {
            return Err("ERR Can not execute a script with write flag using *_ro command.".into());
        }
        let image = self.get_or_compile(code, budget)?;
        budget.add_steps((image.len() / crate::budget::BYTES_PER_STEP) as u64);
        let mut call = Call {
            host,
            buffers: &mut self.buffers,
            allows_writes: !script.is_read_only && declares_writes != Some(false),
            protocol: Protocol::Resp2,
            random_state: None,
            json_settings: JsonSettings::default(),
        };
        let (start, mut outcome) = (writer.get_length(), Outcome::Failed);
        self.context.reservation.set((&raw mut reservation).cast());
        self.context.call.set((&raw mut call).cast());
        let result = self.context.run_guarded(Some(&image), budget, &mut |lua| {
            set_global_array(lua, b"KEYS", script.keys);
            set_global_array(lua, b"ARGV", script.values);
            if lua.try_call_function(-2) {
                outcome = write_result(lua, writer);
            } else if lua.get_value(-1) == Value::Table {
                lua.push_element(-1, 1);
                writer.write_raw_error(lua.check_string(-1));
            } else {
                writer.write_error("ERR the script's error could not be converted to a string");
            }
        });
        self.context.call.set(ptr::null_mut());
        self.context.reservation.set(ptr::null_mut());
        let Buffers { text, arguments, reply } = &mut self.buffers;
        text.clear();
        if text.capacity() + arguments.get_size_bytes() + reply.capacity()
            > MAX_RETAINED_BUFFER_BYTES
        {
            self.buffers = Buffers::default();
        }
        match result {
            Ok(()) => Ok(outcome),
            Err(abort @ Abort::SharedMemory) => {
                writer.truncate(start);
                writer.write_error(abort);
                Ok(Outcome::NoMemory)
            }
            Err(abort) => Err(abort.to_string()),
        }
    }
}

fn use_interpreter<T>(
    operation: impl FnOnce(&mut Interpreter) -> Result<T, String>,
) -> Result<T, String> {
    INTERPRETER.with_borrow_mut(|interpreter| match interpreter {
        Some(interpreter) => operation(interpreter),
        None => operation(interpreter.insert(Interpreter {
            context: Rc::new(Context::new(Heap::new().map_err(describe_mapping_error)?)),
            buffers: Buffers::default(),
            images: LruCache::new_unbounded(),
            image_bytes: 0,
        })),
    })
}

fn describe_mapping_error(error: impl Display) -> String {
    format!("OOM cannot map the memory of the script interpreter: {error}")
}

/// Compiles `text`. An error is the reply.
pub fn check_script(text: &[u8]) -> Result<(), String> {
    let (code, _) = parse_shebang(text)?;
    use_interpreter(|interpreter| interpreter.get_or_compile(code, &mut Budget::default()))
        .map(drop)
}

/// Runs `script`, and writes its reply. `host` must not run a script.
pub fn run_script(
    script: ScriptCall<'_>,
    host: &mut dyn Host,
    budget: &mut Budget,
    reservation: MemoryReservation<'_>,
    writer: &mut ReplyWriter<'_>,
) -> Outcome {
    let start = writer.get_length();
    let mut failure = Outcome::NoMemory;
    let result = use_interpreter(|interpreter| {
        failure = Outcome::Failed;
        interpreter.run_script(script, host, budget, reservation, writer)
    });
    result.unwrap_or_else(|error| {
        writer.truncate(start);
        writer.write_error(error);
        failure
    })
}

fn set_global_array(lua: Lua<'_>, name: &[u8], elements: Arguments<'_>) {
    lua.push_string(name);
    lua.push_table(elements.len(), 0);
    for (index, element) in (1..).zip(elements.iter()) {
        // Interning a string takes long if many others have its hash.
        lua.charge_steps(1);
        lua.push_string(element);
        lua.set_element(-2, index);
    }
    lua.set_entry(GLOBALS_INDEX);
}

/// The handler of an error that the script did not catch. It returns an array with the reply.
fn describe_error(lua: Lua<'_>) -> c_int {
    const MAX_FRAME_COUNT: usize = 16;
    const MAX_ERROR_BYTES: usize = 64 << 10;
    let is_table = lua.get_value(1) == Value::Table;
    let value = if is_table { lua.push_field(1, "err") } else { lua.get_value(1) };
    let text = match value {
        Value::String(_) | Value::Number(_) => lua.check_string(-1),
        _ if is_table => b"ERR unknown error",
        Value::Boolean(true) => b"true",
        Value::Boolean(false) => b"false",
        _ => lua.get_type_name(1).as_bytes(),
    };
    let frame = (1..)
        .map_while(|level| lua.find_frame(level))
        .take(MAX_FRAME_COUNT)
        .find(|(_, line)| *line >= 0);
    let (source, line) = frame.unwrap_or((CHUNK_NAME, -1));
    if text.len() + source.len() > MAX_ERROR_BYTES {
        lua.context.abort_script(Abort::Reply);
    }
    lua.push_table(1, 0);
    for part in [if is_table { &b""[..] } else { b"ERR " }, text, b" script: on ", source] {
        lua.push_string(part);
    }
    lua.push_message(format_args!(":{line}."));
    lua.concatenate_values(5);
    lua.set_element(-2, 1);
    1
}
