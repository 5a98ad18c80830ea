//! The identity and rights of a script's user (U5).
//!
//! The entry node appends them to the arguments of every `EVAL`, so a client cannot supply them.

use tierkv_commands::{ArgumentBuffer, Arguments, Command, ScriptCall};

use crate::security::{AuditEvent, KeyDigest, User};

#[derive(Clone, Copy)]
pub(crate) struct ScriptCaller<'a> {
    pub encoded_rights: &'a [u8],
    user_name: &'a [u8],
    address: &'a [u8],
}

impl<'a> ScriptCaller<'a> {
    pub const ARGUMENT_COUNT: usize = 3;

    pub fn new(user: &'a User, address: &'a str) -> Self {
        let encoded_rights = user.rights.as_ref().map_or(&[][..], |rights| rights.get_encoded());
        Self { encoded_rights, user_name: user.name.as_bytes(), address: address.as_bytes() }
    }

    pub fn get_size_bytes(self) -> usize {
        self.encoded_rights.len() + self.user_name.len() + self.address.len()
    }

    pub fn append_to(self, buffer: &mut ArgumentBuffer) {
        for argument in [self.encoded_rights, self.user_name, self.address] {
            buffer.push(argument);
        }
    }

    /// Reverses [`Self::append_to`]. `arguments` have passed `resolve_command`.
    pub fn split_call(command: &Command, arguments: Arguments<'a>) -> (ScriptCall<'a>, Self) {
        let mut call = ScriptCall::new(command, arguments);
        call.values = call.values.take(call.values.len().saturating_sub(Self::ARGUMENT_COUNT));
        let caller = arguments.skip(arguments.len() - Self::ARGUMENT_COUNT);
        let [encoded_rights, user_name, address] = [0, 1, 2].map(|index| caller.get(index));
        (call, Self { encoded_rights, user_name, address })
    }

    pub fn create_audit_event(self, action: &str, key_digests: Vec<KeyDigest>) -> AuditEvent {
        let [user, address] =
            [self.user_name, self.address].map(|text| Some(String::from_utf8_lossy(text).into()));
        let action = format!("eval|{action}");
        AuditEvent { user, address, action, key_digests, ..AuditEvent::default() }
    }
}
