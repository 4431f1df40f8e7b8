//! One point per lane on −x² + y² = 1 + d·x²·y², with the complete formulas of RFC 8032 §5.1.4.

use super::field::{Field, LaneMask, Limbs, Token, Unreduced};

/// The curve constant d = −121665 / 121666.
pub const CURVE_D: Limbs = [
    929955233495203,
    466365720129213,
    1662059464998953,
    2033849074728123,
    1442794654840575,
];
/// 2·d.
const CURVE_2D: Limbs = [
    1859910466990425,
    932731440258426,
    1072319116312658,
    1815898335770999,
    633789495995903,
];

/// Extended coordinates: the point (x/z, y/z), with t = x·y/z.
#[derive(Clone)]
pub struct Point<F> {
    pub x: F,
    pub y: F,
    pub z: F,
    pub t: F,
}

/// The form in which a point is added to another.
#[derive(Clone, Copy)]
pub struct Addend<F> {
    y_plus_x: F,
    y_minus_x: F,
    t_times_2d: F,
    z: F,
}

/// One lane of an [`Addend`] whose z is 1.
#[derive(Clone, Copy)]
pub struct DecodedPoint([Limbs; 3]);

impl<F: Field> Addend<F> {
    #[inline(always)]
    pub fn identity(token: F::Token) -> Self {
        let one = token.broadcast_integer(1);
        Self {
            y_plus_x: one,
            y_minus_x: one,
            t_times_2d: token.broadcast_integer(0),
            z: one,
        }
    }

    #[inline(always)]
    pub fn broadcast(token: F::Token, point: &DecodedPoint) -> Self {
        Self {
            y_plus_x: token.broadcast(point.0[0]),
            y_minus_x: token.broadcast(point.0[1]),
            t_times_2d: token.broadcast(point.0[2]),
            z: token.broadcast_integer(1),
        }
    }

    /// Extracts a lane whose z is 1.
    #[inline]
    pub fn get_lane(&self, lane: usize) -> DecodedPoint {
        DecodedPoint([
            self.y_plus_x.get_lane(lane),
            self.y_minus_x.get_lane(lane),
            self.t_times_2d.get_lane(lane),
        ])
    }

    /// Replaces a lane whose z is 1.
    pub fn set_lane(&mut self, lane: usize, point: &DecodedPoint) {
        self.y_plus_x.set_lane(lane, point.0[0]);
        self.y_minus_x.set_lane(lane, point.0[1]);
        self.t_times_2d.set_lane(lane, point.0[2]);
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self {
            y_plus_x: self.y_plus_x.blend(mask, &other.y_plus_x),
            y_minus_x: self.y_minus_x.blend(mask, &other.y_minus_x),
            t_times_2d: self.t_times_2d.blend(mask, &other.t_times_2d),
            z: self.z.blend(mask, &other.z),
        }
    }

    #[inline(always)]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self {
            y_plus_x: self.y_plus_x.blend(mask, &self.y_minus_x),
            y_minus_x: self.y_minus_x.blend(mask, &self.y_plus_x),
            t_times_2d: self.t_times_2d.negate_lanes(mask),
            z: self.z,
        }
    }
}

impl<F: Field> Point<F> {
    #[inline(always)]
    pub fn identity(token: F::Token) -> Self {
        let (zero, one) = (token.broadcast_integer(0), token.broadcast_integer(1));
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    #[inline(always)]
    pub fn to_addend(&self) -> Addend<F> {
        self.x.token().run(
            #[inline(always)]
            || Addend {
                y_plus_x: self.y.add(self.x).reduce(),
                y_minus_x: self.y.subtract(self.x).reduce(),
                t_times_2d: self
                    .t
                    .multiply(&self.t.token().broadcast(CURVE_2D))
                    .reduce(),
                z: self.z,
            },
        )
    }

    #[inline(always)]
    pub fn add(&self, addend: &Addend<F>) -> Self {
        self.x.token().run(
            #[inline(always)]
            || self.add_point::<false>(addend),
        )
    }

    /// Adds a point whose z is 1, which saves one of the eight multiplications.
    #[inline(always)]
    pub fn add_affine(&self, addend: &Addend<F>) -> Self {
        self.add_point::<true>(addend)
    }

    #[inline(always)]
    fn add_point<const IS_AFFINE: bool>(&self, addend: &Addend<F>) -> Self {
        // The variables have their names from RFC 8032.
        let a = self.y.subtract(self.x).reduce().multiply(&addend.y_minus_x);
        let b = self.y.add(self.x).reduce().multiply(&addend.y_plus_x);
        let (e, h) = (b.subtract(a).reduce(), b.add(a).reduce());
        let c = self.t.multiply(&addend.t_times_2d);
        let half_d = if IS_AFFINE {
            self.z.into()
        } else {
            self.z.multiply(&addend.z)
        };
        let d = half_d.add(half_d);
        let (f, g) = (d.subtract(c).reduce(), d.add(c).reduce());
        Self {
            t: e.multiply(&h).reduce(),
            x: e.multiply(&f).reduce(),
            y: g.multiply(&h).reduce(),
            z: f.multiply(&g).reduce(),
        }
    }

    /// Multiplies by 2^`doubling_count`.
    pub fn double(&self, doubling_count: usize) -> Self {
        self.x.token().run(
            #[inline(always)]
            || self.clone().double_repeatedly(doubling_count),
        )
    }

    /// Gives lane `i` the point of lane `i + distance`, where that exists.
    pub fn shift_lanes(mut self, distance: usize) -> Self {
        for coordinate in [&mut self.x, &mut self.y, &mut self.z, &mut self.t] {
            for lane in distance..F::LANE_COUNT {
                coordinate.set_lane(lane - distance, coordinate.get_lane(lane));
            }
        }
        self
    }

    #[inline(always)]
    fn double_repeatedly(mut self, doubling_count: usize) -> Self {
        for remaining_count in (0..doubling_count).rev() {
            let (a, b, half_c) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a.subtract(b), a.add(b));
            let e = h.subtract(self.x.add(self.y).reduce().square()).reduce();
            let f = g.add(half_c).add(half_c).reduce();
            let (g, h) = (g.reduce(), h.reduce());
            self.y = g.multiply(&h).reduce();
            self.x = e.multiply(&f).reduce();
            self.z = f.multiply(&g).reduce();
            // A doubling does not read t.
            if remaining_count == 0 {
                self.t = e.multiply(&h).reduce();
            }
        }
        self
    }

    /// Returns the lanes whose point times 8 is the identity, the only point with y = 1.
    pub fn find_small_order_lanes(&self) -> LaneMask {
        let multiple = self.double(3);
        self.x.token().run(
            #[inline(always)]
            || multiple.y.subtract(multiple.z).find_zero_lanes(),
        )
    }
}
