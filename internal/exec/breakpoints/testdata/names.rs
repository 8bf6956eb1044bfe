// Each marked line has a name that another item has too.
static LIMIT: i32 = 1;
static DEPTH: i32 = 3;

// The references keep the statics in the program. rustc 1.63 discards one whose address is never taken.
fn read_values(_values: &[&i32]) {}

mod disk { pub static LIMIT: i32 = 200; pub static SIZE: i32 = 203; }

mod net {
    use crate::disk::LIMIT;
    const SIZE: i32 = 103;
    static PORT: i32 = 80;
    pub struct Socket;
    impl Drop for Socket {
        fn drop(&mut self) {
            (|| {
                crate::read_values(&[&LIMIT, &SIZE, &PORT]); // module
            })();
        }
    }
}

fn visit_depth(depth: Option<i32>) {
    static DEPTH: i32 = 70;
    match depth {
        Some(level) if level > 0 => {
            read_values(&[&level, &DEPTH]); // guard
        }
        _ => {}
    }
}

fn main() {
    drop(net::Socket);
    visit_depth(Some(9));
    read_values(&[&LIMIT, &DEPTH, &disk::SIZE]);
}
