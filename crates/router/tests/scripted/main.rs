//! Tests of the router against groups whose every reply is scripted.

mod calls;
mod congestion;
mod fixture;
mod reads;
mod recovery;
mod transactions;
