//! Account lists as people save them, and the errors for ambiguous ones.

use super::*;

#[test]
fn saved_variants_equal_the_clean_file() {
    for text in [
        "name,allowance_us,balance\nann,1500000,7\nbob,20,0\n",
        "name,allowance_us,balance\nann,1500000,7\nbob,20,0\nTotal,1500020,7",
        "Players, March\r\n\r\nBalance;Name;Allowance (µs);Email;\r\n7,00;Ann;1.500.000;a@b;\r\n;;;;\r\n0;BOB;20;;\r\n",
        "sep=\t\rNAME\tALLOWANCE_US\tBALANCE\tused_us\r ann \t1 500 000\t7.0\t\rbob\t20\t0",
        "name, allowance_us, balance\n\"ann\",\"1,500,000\", \"7\"\nname, allowance_us, balance\nbob,+20,0",
    ] {
        let file = AccountFile::parse(text, &[Column::Balance]).unwrap();
        let rows: Vec<_> = file
            .rows
            .iter()
            .map(|row| {
                (
                    row.name.as_str(),
                    row.allowance_us,
                    row.balance,
                    row.used_us,
                )
            })
            .collect();
        assert_eq!(
            rows,
            [("ann", 1_500_000, 7, 0), ("bob", 20, 0, 0)],
            "{text:?}: {:?}",
            file.errors
        );
        assert!(file.errors.is_empty());
    }
}

#[test]
fn a_row_of_sums_needs_no_public_key() {
    let key = meterchain_crypto::derive_devnet_key("ann").public_key();
    let text = format!("name,allowance_us,public_key\nann,1,{key}\nbob,2,{key}\nTotal,3,\n");
    let file = AccountFile::parse(&text, &[Column::PublicKey]).unwrap();
    assert_eq!((file.rows.len(), file.errors.len()), (2, 0), "{file:?}");
}

#[test]
fn a_longer_number_shows_that_a_mark_groups_digits() {
    let file = AccountFile::parse(
        "name;allowance_us\nann;12.345\nbob;1.500.000\neve;12,345",
        &[],
    )
    .unwrap();
    assert_eq!(
        file.rows
            .iter()
            .map(|row| row.allowance_us)
            .collect::<Vec<_>>(),
        [12_345, 1_500_000]
    );
    assert_eq!(file.errors[0].line, 4);
}

#[test]
fn row_errors_name_the_line_and_the_cause() {
    for line_end in ["\n", "\r\n", "\r"] {
        for (row, expected) in [
            ("ANN,1,1", "duplicate name ann, first on line 2"),
            ("bob,1.500,1", "ambiguous"),
            ("bob,1.07E+11,1", "scientific notation"),
            ("bob,18446744073709551616,1", "exceeds the maximum"),
            ("bob,-5,1", "non-negative"),
            ("bob,1.5,1", "whole number"),
            ("bob,\"1,500.250\",1", "whole number"),
            ("bob,1,500,1", "4 cells"),
            ("bob,1,500,", "4 cells"),
            ("bob,,1", "allowance_us is empty"),
            ("bob,1", "balance is empty"),
            ("b ob,1,1", "invalid name"),
            ("Total,5,1", "row of sums"),
        ] {
            let file = AccountFile::parse(
                &["name,allowance_us,balance", "ann,1,1", "", row].join(line_end),
                &[Column::Balance],
            )
            .unwrap();
            let [error] = &file.errors[..] else {
                panic!("{row}: {file:?}")
            };
            assert!(
                error.line == 4 && error.message.contains(expected),
                "{row}: {error}"
            );
        }
    }
}

#[test]
fn header_errors_name_the_column() {
    for (text, expected) in [
        ("ann,1,1", "no header row"),
        ("name,balance\nann,1", "no column allowance_us"),
        ("name,allowance_us,Name\nann,1,bob", "name twice"),
        ("name,allowance_us,used_ms\nann,1,1", "used_ms"),
        (
            "name,allowance_us,Balance (coins)\nann,1,1",
            "rename it to balance",
        ),
        ("name,allowance_us\n", "no account"),
    ] {
        let error = AccountFile::parse(text, &[]).unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn no_account_is_lost_in_a_quoted_cell_or_above_the_header() {
    for (text, expected) in [
        (
            "name\tallowance_us\tnick\nann\t1\t\"Ace\nbob\t2\tB\n",
            "line 2: a cell starts with a double quote",
        ),
        (
            "name,allowance_us,nick,used_us\nann,1,\"Ace,700",
            "line 2: a cell starts with a double quote",
        ),
        (
            "name,allowance_us,nick\nann,1,\"Ace\nbob,2,B\"\neve,3,E",
            "line 2: a quoted cell spans the lines of 2 accounts",
        ),
        (
            "nick;name;allowance_us\r\"Ace;ann;1\r\"B\";bob;2\r",
            "line 2: a quoted cell spans the lines of 2 accounts",
        ),
        (
            "Players\nann,1\nname,allowance_us\nzoe,2",
            "line 2: this looks like an account",
        ),
        (
            "\"Lee, Ann\",ann,1\nnick,name,allowance_us\nZ,zoe,2",
            "line 1: this looks like an account",
        ),
    ] {
        let error = AccountFile::parse(text, &[]).unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
    let text = "name,allowance_us,note\nann,1,\"first line\nsecond, line\"\nbob,2,5\" disk";
    let file = AccountFile::parse(text, &[]).unwrap();
    assert_eq!((file.rows.len(), file.errors.len()), (2, 0));
}
