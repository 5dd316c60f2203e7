//! Allocation of variables and rank-1 constraints, and the gadgets on field elements.

use super::wire::{Terms, Wire};
use super::{Assignment, Statement};
use ff::{Field, PrimeField};
use septet_crypto::Scalar;
use septet_crypto::poseidon::{Arithmetic, Domain, WIDTH_3, WIDTH_5};

/// Evaluates the circuit while it records the constraints. No branch or index depends on a value.
pub(super) struct Builder<T> {
    pub assignment: Assignment,
    pub rows: Vec<[T; 3]>,
}

impl<T: Terms> Builder<T> {
    pub fn new(capacity: usize) -> Self {
        // Vectors that never grow leave no copy of a secret behind.
        let [mut variables, a, b, c] = std::array::from_fn(|_| Vec::with_capacity(capacity));
        variables.push(Scalar::ONE);
        Self { assignment: Assignment { variables, a, b, c, sections: Vec::new() }, rows: Vec::new() }
    }

    /// Builds a circuit of at most `capacity` variables and constraints. `enforce_relation` gets a function that returns
    /// the variables of the public `inputs` in order.
    pub fn synthesize(
        inputs: &[Scalar],
        capacity: usize,
        enforce_relation: impl FnOnce(&mut Self, &mut dyn FnMut() -> Wire<T>),
    ) -> Self {
        let mut builder = Self::new(capacity);
        let input_wires: Vec<_> = inputs.iter().map(|&value| builder.allocate_variable(value)).collect();
        let mut unread_wires = input_wires.iter().cloned();
        enforce_relation(&mut builder, &mut || unread_wires.next().expect("the circuit has enough public inputs"));
        assert_eq!(unread_wires.len(), 1, "the relation must read every public input except the binding");

        // One row `input * 0 = 0` per input makes the inputs' polynomials linearly independent, so a proof binds them all.
        for input in [Wire::one()].iter().chain(&input_wires) {
            builder.enforce_either_zero(input, &Wire::zero());
        }
        builder
    }

    /// Attributes the constraints that follow to `statement`.
    pub fn begin_statement(&mut self, statement: Statement) {
        self.assignment.sections.push((self.rows.len(), statement));
    }

    /// Allocates a variable that nothing constrains yet.
    pub fn allocate_variable(&mut self, value: Scalar) -> Wire<T> {
        let terms = T::from_variable(self.assignment.variables.len());
        self.assignment.variables.push(value);
        Wire { value, terms, is_constant: false }
    }

    /// Allocates a variable that must be 0 or 1.
    pub fn allocate_bit(&mut self, value: Scalar) -> Wire<T> {
        let bit = self.allocate_variable(value);
        self.enforce_bit(&bit);
        bit
    }

    pub fn enforce_bit(&mut self, wire: &Wire<T>) {
        self.enforce_product(wire, wire, wire);
    }

    /// Returns 1 if `wire` is zero, and otherwise 0. The product excludes a false 1, and the inverse a false 0.
    pub fn compare_with_zero(&mut self, wire: &Wire<T>) -> Wire<T> {
        let is_zero = self.allocate_bit(u64::from(wire.value.is_zero().unwrap_u8()).into());
        self.enforce_either_zero(wire, &is_zero);
        self.divide(&Wire::one(), &(wire + &is_zero));
        is_zero
    }

    /// Adds the constraint `a * b = c`.
    pub fn enforce_product(&mut self, a: &Wire<T>, b: &Wire<T>, c: &Wire<T>) {
        self.assignment.a.push(a.value);
        self.assignment.b.push(b.value);
        self.assignment.c.push(c.value);
        self.rows.push([a.terms.clone(), b.terms.clone(), c.terms.clone()]);
    }

    pub fn enforce_equal(&mut self, left: &Wire<T>, right: &Wire<T>) {
        self.enforce_product(left, &Wire::one(), right);
    }

    pub fn enforce_either_zero(&mut self, left: &Wire<T>, right: &Wire<T>) {
        self.enforce_product(left, right, &Wire::zero());
    }

    /// Enforces `wire < 2^BIT_COUNT`.
    pub fn enforce_range<const BIT_COUNT: usize>(&mut self, wire: &Wire<T>) {
        const { assert!(BIT_COUNT <= Scalar::CAPACITY as usize, "the sum of the bits must not wrap") };
        let bits = split_bits::<BIT_COUNT>(&wire.value.to_bytes_le()).map(|bit| self.allocate_bit(bit));
        self.enforce_equal(&pack_bits(&bits), wire);
    }

    /// Returns `left * right`, which costs one constraint unless a factor is constant.
    pub fn multiply(&mut self, left: &Wire<T>, right: &Wire<T>) -> Wire<T> {
        if left.is_constant {
            return right * left.value;
        }
        if right.is_constant {
            return left * right.value;
        }
        let product = self.allocate_variable(left.value * right.value);
        self.enforce_product(left, right, &product);
        product
    }

    /// Returns `numerator / denominator`. The caller must rule out `0 / 0`, which would leave the result free.
    pub fn divide(&mut self, numerator: &Wire<T>, denominator: &Wire<T>) -> Wire<T> {
        let inverse = denominator.value.invert().unwrap_or(Scalar::ZERO);
        if denominator.is_constant {
            return numerator * inverse;
        }
        let quotient = self.allocate_variable(numerator.value * inverse);
        self.enforce_product(&quotient, denominator, numerator);
        quotient
    }

    /// Returns `options[low_bit + 2 * high_bit]`.
    pub fn select_option(&mut self, [low_bit, high_bit]: &[Wire<T>; 2], options: [&Wire<T>; 4]) -> Wire<T> {
        let mut select = |bit, if_zero: &Wire<T>, if_one: &Wire<T>| if_zero + &self.multiply(&(if_one - if_zero), bit);
        let halves = [select(low_bit, options[0], options[1]), select(low_bit, options[2], options[3])];
        select(high_bit, &halves[0], &halves[1])
    }

    pub fn hash_two(&mut self, domain: Domain, inputs: [&Wire<T>; 2]) -> Wire<T> {
        self.hash_two_in_domain(Wire::from_constant(domain.to_scalar()), inputs)
    }

    /// Like [`Self::hash_two`], for a `domain` that the witness selects.
    pub fn hash_two_in_domain(&mut self, domain: Wire<T>, [first, second]: [&Wire<T>; 2]) -> Wire<T> {
        let [_, output, _] = WIDTH_3.permute(self, [domain, first.clone(), second.clone()]);
        output
    }

    pub fn hash_four(&mut self, domain: Domain, inputs: [&Wire<T>; 4]) -> Wire<T> {
        let [output, ..] = self.squeeze_four(domain, inputs);
        output
    }

    /// Returns the four rate elements of the permutation of `[domain, inputs...]`.
    pub fn squeeze_four(&mut self, domain: Domain, inputs: [&Wire<T>; 4]) -> [Wire<T>; 4] {
        let [first, second, third, fourth] = inputs.map(Wire::clone);
        let [_, outputs @ ..] =
            WIDTH_5.permute(self, [Wire::from_constant(domain.to_scalar()), first, second, third, fourth]);
        outputs
    }
}

impl<T: Terms> Arithmetic for Builder<T> {
    type Element = Wire<T>;
    type Constant = Scalar;

    fn add_constant(&mut self, element: &Wire<T>, constant: &Scalar) -> Wire<T> {
        element + &Wire::from_constant(*constant)
    }

    fn multiply_add(&mut self, addend: &Wire<T>, element: &Wire<T>, constant: &Scalar) -> Wire<T> {
        addend.add_scaled(element, constant)
    }

    fn sum_products<const WIDTH: usize>(
        &mut self,
        elements: &[Wire<T>; WIDTH],
        constants: &[Scalar; WIDTH],
    ) -> Wire<T> {
        (1..WIDTH).fold(&elements[0] * constants[0], |sum, index| sum.add_scaled(&elements[index], &constants[index]))
    }

    fn raise_to_fifth(&mut self, element: &Wire<T>) -> Wire<T> {
        let square = self.multiply(element, element);
        let fourth_power = self.multiply(&square, &square);
        self.multiply(&fourth_power, element)
    }
}

/// Returns the low bits of the little-endian integer `bytes`, least significant first.
pub(super) fn split_bits<const BIT_COUNT: usize>(bytes: &[u8]) -> [Scalar; BIT_COUNT] {
    std::array::from_fn(|index| Scalar::from(u64::from(bytes[index / 8] >> (index % 8) & 1)))
}

/// Returns the integer whose bits are `bits`, least significant first.
pub(super) fn pack_bits<T: Terms>(bits: &[Wire<T>]) -> Wire<T> {
    bits.iter().rfold(Wire::zero(), |sum, bit| &(&sum + &sum) + bit)
}

/// Concatenates fields that are known to fit their widths in bits, least significant first.
pub(super) fn pack_fields<T: Terms>(fields: &[(&Wire<T>, usize)]) -> Wire<T> {
    fields.iter().rfold(Wire::zero(), |high, &(field, width)| field.add_scaled(&high, &Scalar::from_u128(1 << width)))
}
