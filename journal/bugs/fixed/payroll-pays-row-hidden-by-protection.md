# A payroll pays a row that LibreOffice's cell protection hides

Status: not a bug

A model testing payrolls protected a row with "Hide all", and saved the sheet as XLSX. The wallet paid the row.

The saved file does not have that setting. LibreOffice 7.4.7 writes the same styles and sheet for "Hide all" as for "Hide formula", byte for byte, and opens both with only the formula hidden.
The wallet therefore pays what the file displays.
