---
- name: Examine
  ansible.builtin.import_tasks: examine.yml

- name: Restart no host here, where all are served at once
  ansible.builtin.assert:
    that: not qmesh_outdated or ansible_check_mode
    fail_msg: "{{ inventory_hostname }} is running another build, so run this again"
    quiet: true

- name: Install
  ansible.builtin.import_tasks: install.yml

- name: Have a stopped host start on the new programs
  ansible.builtin.import_tasks: adopt.yml
