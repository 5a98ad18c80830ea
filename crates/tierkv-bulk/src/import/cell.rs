//! A non-null value of a table, in any format.

/// What the file says about a value, as far as it matters to a key.
#[derive(Clone, Copy)]
pub enum CellType {
    /// A value with one spelling, such as binary data or an integer.
    Exact,
    /// Text, which may be a formatted number.
    Untyped,
    Decimal,
    Float {
        mantissa_bits: u32,
    },
    Nested,
}

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub bytes: &'a [u8],
    pub cell_type: CellType,
}
